# Bug 289: an R-Tree stopped finding its rows

- **Status:** fixed.
- **Found by:** a model-run check of transactions.
- **Symptom:** on one pooled connection, lookups by id returned nothing, `UPDATE` and `DELETE` succeeded without effect, and `INSERT` got `SQLITE_MISUSE`.
- **Cause:** an inline run was stopped in the table's first use. `rtreeSqlInit` overwrites the error of its query of `sqlite_stat1`, and leaves its statements null.
- **Fix:** no statement on a stored virtual table runs inline or abortably, and a fault in one closes the connection. See [the design](../connection-reuse.md).
- **Test:** `failed_first_use_leaves_no_uninitialized_rtree`, and `tests/cases/sql/rtree_loses_rows_after_inline_abort.py`.
- **Cost:** such statements always take a blocking thread.
