# Bug 330: `migrate` changed CRLF inside strings

- **Status:** fixed.
- **Found by:** a model-run check of the command-line tools.
- **Symptom:** a literal with CRLF was stored with LF.
- **Cause:** line ends were normalized in the text that runs.
- **Fix:** only the checksum's input is normalized, so recorded checksums stay valid.
- **Tests:** `tests/cases/sql/migrate_changes_crlf_in_string.py`.
