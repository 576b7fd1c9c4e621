# Bug 526: a Latin-1 alias without `AS` became a function call

- **Status:** fixed. No release had it.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** in the C library, `INSERT INTO archive SELECT date 'échéance' FROM invoices` stored NULL.
- **Cause:** the fix of bug 426 replaced the string with an expression in parentheses, which SQLite read as the argument of `date`.
- **Fix:** the replacement is a `CASE` expression. It has no affinity either, and is a syntax error wherever the string is a name.
- **Test:** `tests/cases/clients/latin1_alias_becomes_function_call.py`.
