# Bug 340: `migrate:fresh` and `db:drop` destroy the link file, and drop nothing

- **Status:** open; no fix is possible in the library. Its silent continuation is fixed.
- **Found by:** a model-run check of the connectors.
- **Symptom:** both succeed. Every table remains, and the `.pagefill` file is empty or deleted.
- **Cause:** Eloquent truncates the database's path and ActiveRecord deletes it, with no call of SQLite. `SQLiteBuilder::dropAllTables` is one `file_put_contents(name, '')`, and `SQLiteDatabaseTasks#drop` one `FileUtils.rm`. Each then returns success, and the program can exit without entering the library again.
- **Fix:** the library cannot prevent or even see those calls. Nor may it take an empty or missing link file as an order to drop a tenant's tables: a failed deployment leaves the same. So each statement now fails while its connection's link file is empty, and `migrate:fresh` no longer continues on the old tables. The manual says how to reset a tenant.
- **Test:** `tests/cases/clients/orm_reset_destroys_link_file.py` is an expected failure. `test_emptied_link_file_fails_its_connections` in `tests/clients/c_library/limits.py` checks the error.
- **Cost:** one `stat` for each statement of a connection with a link file.
