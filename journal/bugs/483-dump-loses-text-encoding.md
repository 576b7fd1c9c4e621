# Bug 483: the copy of a UTF-16 tenant through a dump answered differently

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Symptom:** `.dump | shell` succeeded, and the copy returned other rows for `WHERE name < 'C'` and `ORDER BY name`. A stored column with a text's byte length was halved.
- **Cause:** a dump named no encoding, and a new tenant has UTF-8. It also wrote a text with CR or NUL as a cast of its UTF-8 bytes, which a UTF-16 database reads as other characters.
- **Fix:** each dump starts with `PRAGMA encoding='...' /* dump */`, and its casts have the bytes of that encoding. `sqlite3` applies the pragma. A tenant with another encoding refuses it, and the error names the remedy: `sqlite3`, then `pagefill import`.
- **Not chosen:** changing an empty tenant's encoding. SQLite fixes it in each connection that has read a schema, and a tenant pools connections.
- **Limits:** a server of `0059abb1` ignores the pragma. SQLite joins an unpaired surrogate with the next character when it converts a text to UTF-8, so a dump has that text as clients read it, and not its stored bytes.
- **Tests:** `tests/cases/sql/dump_loses_text_encoding.py`; `dump_keeps_its_text_encoding_and_loads_only_into_a_tenant_with_it` in `pagefill-sql`.
