# Bug 154: the replacements of `json_patch` and LIKE reach the statement timeout

- **Found by:** a model-run check of the SQL fixes. It is a regression of the fix of bug 52, and was never released.
- **Cases:** `tests/cases/sql/replaced_function_reaches_timeout.py`, also with `--like`.
- **Symptom:** `SQLITE_INTERRUPT` after 30 s for a 10 MB patch with 100 members in each object (1.8 s on `2c31e40`), and for a pattern of `%`, 500 underscores and a letter over 20 MB (0.01 s).
- **Cause:** the patch became about 30,000 parts, and each copied the whole target. `match_text` repeated the underscores at every offset.
- **Fix:** a large patch edits the target in place, and SQLite's function gets only the two matching members. The wildcards after `%` are consumed once.
- **Tests:** `patch_of_narrow_objects_does_not_reach_the_timeout`, `consecutive_wildcards_do_not_reach_the_timeout`.
- **Cost:** an index of 8 bytes for each member of the objects being merged. A search for a non-ASCII literal is still slower than SQLite's: 0.96 s against 0.17 s in one run.
