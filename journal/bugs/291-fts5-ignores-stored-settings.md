# Bug 291: FTS5 ignored its stored `rank` and `secure-delete`

- **Status:** fixed.
- **Found by:** a model-run check of transactions.
- **Symptom:** `ORDER BY rank` returned another row first, and deleted terms stayed in the index.
- **Cause:** `sqlite3Fts5ConfigLoad` sets the defaults before it reads the settings, and does not try again after an inline run was stopped in that read. It runs after each rollback, and so not only in a first use.
- **Fix:** that of bug 289.
- **Test:** `failed_search_leaves_no_default_full_text_settings`, and `tests/cases/sql/fts5_rank_setting_is_lost_after_inline_abort.py`.
