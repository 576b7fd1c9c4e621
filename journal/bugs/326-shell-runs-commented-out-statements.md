# Bug 326: `shell` ran statements inside a block comment

- **Status:** fixed.
- **Found by:** a model-run check of the command-line tools.
- **Symptom:** a line such as `.timer on` in a comment discarded its start, and the commented-out `DELETE` committed.
- **Cause:** an unterminated comment has no tokens, so the line counted as a command.
- **Fix:** `shell/input.rs` keeps the open delimiter from line to line, and accepts a command only without one.
- **Tests:** `tests/cases/sql/shell_runs_commented_out_statements.py`, and the tests of `crates/pagefill/src/shell/input.rs`.
