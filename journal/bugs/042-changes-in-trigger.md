# 42. `changes()` in a trigger returned another count

- **Found by:** a model-run check of the known issues.
- **Cases:** `tests/cases/sql/changes_in_trigger_returns_previous_count.py`
- **Symptom:** a trigger's "update, else insert" saw the stream's previous count in place of 0.
- **Cause:** SQLite has no setter for the count, so the server guessed whether a pooled connection's count was still
  that of an earlier stream. Triggers set and restore it, so no guess is right.
- **Fix:** `changes()` aborts a write that began with unequal counts. The server then replaces a temporary row that
  many times, which makes them equal, and runs the write again. A nonzero sentinel would stay wrong after a trigger ends.
- **Tests:** `changes_in_a_trigger_does_not_depend_on_the_connection` in `crates/pagefill-sql/tests/session/dialect.rs`.
- **Cost:** only for such a write: its work up to the first `changes()` twice, and time in proportion to the count.
