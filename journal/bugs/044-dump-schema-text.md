# 44. A dump of unusual schema text loaded as another database

- **Found by:** a model-run check of the SQL layer.
- **Cases:** `tests/cases/sql/dump_changes_schema_text.py`
- **Symptom:** a view that ends in an open `/*` swallowed the rest of the dump, and CRLF in a literal became LF.
- **Cause:** schema text was copied verbatim, but the `sqlite3` shell reads it by lines.
- **Fix:** an open comment is closed. A definition with CRLF in a token is written again through `writable_schema`,
  and an index is then rebuilt. A name with CRLF fails the dump. A line of only `/` or `go`, which the shell takes for
  a semicolon, gets an empty comment. Fractions have 18 digits: SQLite 3.40.1 misread 38 of 200,000 ordinary values in
  their shortest form and none in this one. With random exponents it still misread 319 of 100,000; 3.55.0 misread none.
- **Tests:** `dump_keeps_schema_text_that_the_shell_would_change` in `crates/pagefill-sql/tests/session/dump.rs`.
- **Cost:** a fraction takes about 22 bytes.
