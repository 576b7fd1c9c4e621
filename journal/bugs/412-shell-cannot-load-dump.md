# Bug 412: `shell` could not load a dump with a long text, or with CRLF in its schema

- **Status:** fixed.
- **Found by:** a model-run check of the command-line tools.
- **Symptom:** a text of 2 MB with a semicolon in each line took 39 s, and the transaction expired. A default with CRLF failed with `SQLITE_AUTH`.
- **Cause:** the shell scanned the whole pending statement for each such line, and removed every CR before a line end.
- **Fix:** each line is tokenized once. CRLF inside a statement stays, unless the statement's own line ends with it.
- **Tests:** `tests/cases/sql/shell_cannot_load_dump_with_long_text.py`, `tests/cases/clients/shell_cannot_load_dump_with_crlf.py`.
