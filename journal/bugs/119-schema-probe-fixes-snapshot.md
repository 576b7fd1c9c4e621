# Bug 119: a deferred transaction that read no table failed after an unrelated commit

- **Found by:** a model-run check of the fix of bug 34, which caused it.
- **Cases:** `tests/cases/sql/tableless_statement_fails_deferred_transaction.py`.
- **Symptom:** after `BEGIN; SELECT random()` or a write to a temporary table, the first write got
  `SQLITE_BUSY`.
- **Cause:** the schema probe opened a snapshot of the main database, which these statements do not.
- **Fix:** the session reads the newest schema version from the volume, outside SQLite, and probes only if it
  has changed or a snapshot is open anyway. BEGIN probes before its transaction opens. Only a schema change
  during the transaction still fixes its snapshot early.
- **Tests:** `statement_without_a_main_table_follows_the_schema_and_fixes_no_snapshot` in pagefill-sqlite's
  `dependency`.
- **Cost:** none; it removes the second snapshot from most reads.
