# Bug 431: third-party clients got altered text

- **Status:** fixed.
- **Found by:** a model-run review of the manual.
- **Symptom:** text that is not UTF-8 arrived with replacement characters and no error. A program that wrote the row back lost its bytes.
- **Cause:** Hrana's JSON has no form for such text, and the server converted it with a loss.
- **Fix:** the statement fails with `VALUE_NOT_REPRESENTABLE`, as for an infinite float. `CAST(x AS BLOB)` returns the bytes.
- **Tests:** `crates/pagefill-sql/tests/session/native.rs`.
- **Not the server's:** Prisma's `P2039` for constraints. The response has `raw_code`, and `@libsql/client` discards it.
