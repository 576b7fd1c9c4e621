# Bug 243: a deferred transaction's read was repeated under a later setting

- **Found by:** a model-run check of SQL and the clients.
- **Case:** `tests/cases/sql/repeated_read_uses_later_pragma.py`.
- **Symptom:** two transactions each counted no matching row and inserted one. One had set `PRAGMA case_sensitive_like`
  between its read and its write.
- **Cause:** the first write repeats a transaction's reads on the newest state after a rollback, which keeps settings. So
  the repeated read was another query, whose equal result proved nothing.
- **Fix:** a setting that follows a read drops the read log. `defer_foreign_keys`, which a rollback resets, and
  `foreign_keys`, which cannot change in a transaction, do not.
- **Test:** `read_is_not_repeated_under_a_later_setting` in `crates/pagefill-sqlite/tests/dependency.rs`.
- **Cost:** such a transaction gets `SQLITE_BUSY` after any concurrent commit, as in SQLite.
