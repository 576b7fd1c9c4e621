# Bug 553: a full-text table returned a denied column of its content table

- **Status:** fixed, except for a join with `USING` or `NATURAL`.
- **Found by:** a model-run check of the authorizer's fixes.
- **Symptom:** with `users.secret` denied and `fts5(secret, content = users)`, `SELECT secret FROM search` returned the value. A file gives `SQLITE_AUTH`.
- **Cause:** the module prepares its read of the content table while the statement runs, and the C library only compiles the statement on its copy of the schema.
- **Fix:** if a statement uses a virtual table with a `content` option, the library also scans that table in the empty copy. The module then prepares its read, and SQLite reports it to the authorizer. This needs no parser of the module's options, and covers FTS4 and content views. Writes count too, since `rebuild` would put the denied words where `fts5vocab` returns them. Only `DROP` and a direct `INSERT` without the command column do not.
- **Cost:** with an authorizer, one local query of the copy's schema for each statement that uses a table. The denial comes at preparation. It also applies to some statements that a file permits, such as `optimize`, a trigger's `INSERT` and a search for rowids only: `rank` can name a function that reads the content, so the compiled statement does not show which searches do.
- **Content views:** the scan of a temporary full-text table ran on the copy of the temporary objects, where its view could not find the tenant's tables. If a connection has a temporary view and such a table, a statement that opens a virtual table now uses the whole copy, and so reads the tenant's schema. A view can also join another full-text table, which a scan without rows never reaches, so the tables that a scan reports are scanned too.
- **Regressions:** a direct `INSERT` counted as a command if a value equalled the table's name; now only the tokens between `INTO` and the rows count. `columnsize = 0` and FTS5's `content = ''` counted as external content, so that an allow-list had to have more shadow tables.
- **Open:** `guesses JOIN search USING (secret)` returns the guesses that match, if it names no other column of `search`. SQLite reports no action for such a table, so the library does not learn that the statement uses it. A file has the same gap for that join with `users` itself. Not attempted: a fix has to find the table in the compiled program, whose `VOpen` has only an address, or scan every full-text table, which would deny unrelated statements. `PRAGMA integrity_check`, which a file denies if FTS4 has such content, also runs; it returns no value of the column.
- **Tests:** `authorizer_misses_hidden_actions.py --content`, `authorizer_misses_content_reads.py` (`--using` is an expected failure) and `allow_list_denies_contentless_search.py`, in `tests/cases/clients/`.
