# Bug 414: Drizzle's and Prisma's errors lacked the documented `code`

- **Status:** fixed.
- **Found by:** a model-run check of the connectors.
- **Symptom:** the retry that the manual described never ran.
- **Cause:** Drizzle wraps a statement's error, and Prisma replaces its code.
- **Fix:** the manual names each ORM's field. No server can change what they do with an error.
- **Tests:** `tests/cases/clients/drizzle_error_has_no_code.py`.
