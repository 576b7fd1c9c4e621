# Bug 294: a finished `ALTER COLUMN` kept its temporary space

- **Status:** fixed.
- **Found by:** a model-run check of differences from stock SQLite.
- **Symptom:** after a migration of several tenants, every sort on the server failed with `SQLITE_FULL`.
- **Cause:** the connection was pooled with its temporary database, whose file never shrinks. A dump did the same.
- **Fix:** neither connection is pooled.
- **Test:** `tests/cases/sql/alter_column_keeps_temporary_space.py`.
