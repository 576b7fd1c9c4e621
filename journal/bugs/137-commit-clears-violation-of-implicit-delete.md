# Bug 137: a COMMIT cleared the violation of DROP TABLE's implicit DELETE

- **Found by:** a model-run check of the fix of bug 128, which caused it.
- **Cases:** `tests/cases/sql/alter_column_then_drop_commits_violation.py`.
- **Symptom:** after `PRAGMA foreign_keys = ON` and any `ALTER COLUMN`, a transaction that dropped a parent committed orphans.
- **Cause:** only INSERT, UPDATE and DELETE statements were recorded, so the commit checked no key and cleared a correct count.
- **Fix:** a `DROP TABLE` that runs with foreign keys on is recorded as a DELETE, with its cascades.
- **Tests:** `foreign_keys::implicit_delete_after_an_altered_column_fails_the_commit`.
- **Cost:** none.
