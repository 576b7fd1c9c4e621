# Bug 127: a deferred transaction read two states

- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/sql/transaction_reads_two_schemas.py`.
- **Symptom:** if its first read was of a view of constants, it later read a newer state, and could commit on the stale result.
- **Cause:** `refresh_changed_schema` opens no snapshot, and nothing tied the later snapshot to the schema that the read used.
- **Fix:** such a statement pins its schema version and its state in the file. `LiveFile::select_snapshot`, through which
  every snapshot opens, gives the newest state if it has that schema, and otherwise the pinned one. A write then repeats
  the reads, as for any stale snapshot. Opening a snapshot at the first statement would bring bug 119 back.
- **Tests:** `snapshot_has_the_schema_that_the_transaction_has_used` in pagefill-sqlite's `dependency`.
- **Cost:** the pinned state holds back checkpoints, as a snapshot does. After `BEGIN; SELECT random() FROM v`, on a view of
  constants, another client's schema change fails the first write with `SQLITE_BUSY`.
