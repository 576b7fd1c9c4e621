# Bug 127: a deferred transaction reads two states

- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/sql/transaction_reads_two_schemas.py`, an expected failure.
- **Symptom:** If its first read is of a view of constants, it later reads a newer state, and can commit on the stale result.
- **Cause:** `refresh_changed_schema` opens no snapshot, and nothing ties the later snapshot to the schema that the read used.
- **Fix:** open, and not attempted. Proposed: Remember that schema's version, and replay the reads or fail if the first snapshot has another.
