# Bug 324: after a pragma, Knex discarded `CREATE TEMP TABLE` and `SAVEPOINT`

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Symptom:** both succeeded without an effect, and the next `DELETE` removed rows of the permanent table.
- **Cause:** the dialect begins each stream with its pragmas and `SELECT 1`, and the server stopped looking for discarded state at any ordinary statement.
- **Fix:** the server checks every request after the last one with an ordinary statement, also for a lone `PRAGMA auto_vacuum`. That protects released dialects too.
- **Tests:** `tests/cases/clients/knex_pragma_discards_temporary_table.py`, `tests/clients/javascript/knex-parity.ts`.
