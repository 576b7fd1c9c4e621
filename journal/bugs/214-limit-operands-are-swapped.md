# Bug 214: the `libsql` packages swap the operands of `LIMIT offset, count`

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/limit_operands_are_swapped.py`, also with `--node`. With `--script` it is an expected failure.
- **Symptom:** `LIMIT 2, 5` returned rows 6 and 7, and a DELETE that should keep the newest rows deleted those.
- **Cause:** the packages parse each statement and print it anew, in this case as `LIMIT 2 OFFSET 5`.
- **Fix:** to prepare a statement they first send its original text in a `describe`. The server refuses that if it has the comma form and the packages' `x-libsql-client-version`. The case accepts that refusal or SQLite's result.
- **Open:** scripts, and by reading Rust's `execute` on a connection, send no `describe`. The server gets only the printed text, which is also that of a correct statement.
- **Test:** `client_patterns::libsql_cannot_prepare_a_limit_whose_operands_it_would_swap`.
- **Cost:** applications on these packages must write `OFFSET`.
