# Bug 348: an imported tenant answered differently, or had a corrupt index

- **Status:** fixed for what a file shows.
- **Found by:** a model-run check of the known bugs.
- **Tests:** those of `check/semantics.rs` and `check/computed_indexes.rs`, `tests/cases/migration/imported_tenant_answers_differently.py` and `follower_keeps_stale_partial_index.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A view lost its row | The servers' `sha256` replaced the application's | A table, view or trigger that calls a function which the servers add is refused, unless `--accept-server-semantics` is given |
| 225 of 300 lookups missed | The application had replaced `BINARY`, and only other collations were checked | An index whose SQL or table names that collation is compared with its table |
| A view lost its row | SQLite 3.40 rounds 35.433643 twice, to another double | A number or string in the schema that close to the midpoint of two doubles is refused, unless that flag is given |
| A partial index was corrupt | The same number as a string, in a row that followed the check | Such an index is compared again behind the fence |

- **The margin** is 2^-62 of the number. It covers each of the 220 in a million random numbers that 3.46.1 rounds wrongly, and the 27 in 200,000 of 3.40.1. A first margin of 2^-64 missed a third of the former.
- **Cost:** about 1 in 300 random numbers with six decimals is refused, whichever version wrote the file. A file from `pagefill restore` that uses the servers' functions needs the flag.
- **No fix is possible** where the file equals one that must be accepted: an application's replacement of a function or collation of SQLite itself that no index uses, the application's own queries, and the terms of a contentless index under `--accept-unverified-fts`. A default may round differently in new rows, as a literal in a query does.
- **Expected failure:** `imported_tenant_answers_differently.py --builtin-function`. Its source file has the same bytes with and without the replaced `lower`, and its view then has one row and none. No import can give both answers.
