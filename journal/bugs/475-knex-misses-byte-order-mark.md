# Bug 475: a byte order mark bypassed Knex's `options.readonly`

- **Status:** fixed.
- **Found by:** a model-run check of the fixes of bugs 285 to 468.
- **Case:** `tests/cases/clients/knex_readonly_misses_byte_order_mark.py`.
- **Cause:** the dialect made U+FEFF a part of the next word, and SQLite skips it. That also hid `BEGIN`, `COMMIT` and `ROLLBACK`.
- **Fix:** no token begins with it.
