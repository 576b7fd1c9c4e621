# Bug 176: the `libsql` packages drop a script's malformed statement and commit the rest

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/script_skips_malformed_statement.py`, also with `--rust` and `--node`, as expected failures.
- **Symptom:** `BEGIN; INSERT ... VALUES (-10; INSERT ... VALUES (10); COMMIT;` succeeds and stores the second row, with a
  cursor's `executescript` in Python, `execute_batch` in Rust and `exec` in Node.js. In Python,
  `BEGIN; CREATE TRIGGER ... BEGIN SELECT (1; DELETE FROM t; END;` succeeds and empties `t`.
- **Cause:** `Statement::parse` in `src/parser.rs` of `libsql` 0.10.0 calls `parser.peek().map_or(true, ..)` after each statement,
  which consumes the next one's error. Parsing resumes after the offending token, so an error is reported only if what
  follows is malformed too. The client sends the statements that it has parsed, printed anew.
  `execute_transactional_batch` calls the same function; it was not run.
- **Proof:** the case records the requests with a proxy. For all three clients, their first lines, headers and bodies equal
  those of the correct script `BEGIN; INSERT ... VALUES (10); COMMIT;`. A server that refuses one refuses the other.
- **Advice:** the manual recommended a cursor's `executescript` to see errors. It now recommends single statements, whose
  syntax errors are reported. The case's control shows that `executeMultiple` of `@libsql/client` fails the script whole.
