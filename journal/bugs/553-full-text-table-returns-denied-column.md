# Bug 553: a full-text table returned a denied column of its content table

- **Status:** fixed.
- **Found by:** a model-run check of the authorizer's fixes.
- **Symptom:** with `users.secret` denied and `fts5(secret, content = users)`, `SELECT secret FROM search` returned the value. A file gives `SQLITE_AUTH`.
- **Cause:** the module prepares its read of the content table while the statement runs, and the C library only compiles the statement on its copy of the schema.
- **Fix:** if a statement uses a virtual table with a `content` option, the library also scans that table in the empty copy. The module then prepares its read, and SQLite reports it to the authorizer. This needs no parser of the module's options, and covers FTS4 and content views. Writes count too, since `rebuild` would put the denied words where `fts5vocab` returns them. Only `DROP` and a direct `INSERT` without the command column do not.
- **Cost:** with an authorizer, one local query of the copy's schema for each statement that uses a table. The denial comes at preparation. It also applies to some statements that a file permits, such as `optimize`, a trigger's `INSERT` and a search for rowids only: `rank` can name a function that reads the content, so the compiled statement does not show which searches do.
- **Test:** `tests/cases/clients/authorizer_misses_hidden_actions.py --content`.
