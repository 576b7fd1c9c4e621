# Bug 547: `migrate` and `shell` skipped the statements of a file whose lines end with CR alone

- **Status:** fixed for files without mixed line ends.
- **Found by:** a model-run check of input variants.
- **Symptom:** both succeeded, and ran nothing after the first `--`.
- **Cause:** only LF ends a comment in SQLite.
- **Fix:** both refuse a file without an LF before its end, in which a `--` comment goes on after a CR. Converting it would change its string literals.
- **Tests:** `comment_in_a_file_with_only_carriage_returns_is_refused`, `script_whose_comment_ends_with_a_carriage_return_is_refused`.
- **The first fix** missed a file with one final LF, took a `--` in a string for a comment, and refused files that every tenant had applied. A
  model-run check showed that with `final_line_feed_hides_carriage_returns.py` and `migrate_refuses_applied_file_with_carriage_returns.py`.
- **Open:** in a file that also has an LF before its end, the comment ends there, as in SQLite. The case's `--mixed` is the expected failure. Such a
  file is ambiguous, and refusing it was not tried. `shell` also takes a file without LF that starts with `.tables` for one command.
  A `--` inside a final block comment with a CR is refused falsely.
