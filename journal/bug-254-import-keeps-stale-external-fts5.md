# Bug 254: an import keeps a stale FTS5 index of external content (open)

- **Found by:** a model-run check of migration.
- **Case:** `tests/cases/migrate/import_keeps_stale_external_fts5.py`, an expected failure.
- **Symptom:** with the trigram tokenizer and text that contains NUL, an `UPDATE` of that row fails with `SQLITE_CORRUPT`.
  With a REAL of 17 digits (`--real`), `MATCH` returns the updated row for its old term.
- **Cause:** SQLite 3.40.1 and the servers' produce different terms, and `PRAGMA quick_check` does not compare an FTS5
  index with external content.
- **Considered:** FTS5's `integrity-check` command does, but it also fails for an index of only part of its content, which
  is valid. No fix has been tried.
