# Bug 182: `PRAGMA case_sensitive_like` half applied after a write to an R-Tree

- **Found by:** a model-run comparison of SQL results with SQLite's.
- **Symptom:** in a transaction that had written to an R-Tree, the pragma failed with `SQLITE_BUSY`. `LIKE` then respected case where it used an index, and ignored it elsewhere. SQLite 3.40.1 gives the same two results, without the error.
- **Cause:** the R-Tree keeps a blob handle open. SQLite replaces no function while a statement is active, but the pragma still sets the function's flag for the query planner.
- **Fix:** if a statement is active, the pragma follows a savepoint, at which the R-Tree closes its handle.
- **Tests:** `sandbox::string_functions::case_sensitive_like_applies_after_a_write_to_an_rtree`.
- **Cost:** in that state, full-text tables write their pending terms at the pragma.
