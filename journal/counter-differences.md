# Differences from a file that are no bugs

Model-run comparisons with SQLite on a file reported these. Each was reduced to a few statements and run on both.

| Statements | File | Tenant | Reason |
|---|---|---|---|
| `DROP TABLE` of a parent with 3 rows, with foreign keys on | `changes()` is 3, and `total_changes()` grows by 3 | Neither changes | A tenant runs no implicit `DELETE` ([bug 266](bugs/266-knex-rebuild-deletes-child-rows.md)) |
| A full-text write and then `DROP TABLE`, in a transaction with foreign keys on | The index flushes at the `DROP TABLE` | It flushes later, as at `SAVEPOINT` or `COMMIT` | The same. The flush's own statements set both counters, so they differ at either point |
| `BEGIN`, an FTS5 `INSERT` of 3 rows, `COMMIT` or `SAVEPOINT`, `sqlite3_changes` | 1, from the flush | 3. SQL's `changes()` is 1, and so is `sqlite3_changes` after `sqlite3_total_changes` | SQLite documents that only `INSERT`, `UPDATE` and `DELETE` set the count. The file's value would cost a request after each commit |
| Python: an `INSERT` that fails at its second row, then `lastrowid` of `BEGIN` | The rowid of the undone first row | The rowid from before the failure | Python documents `lastrowid` only for a successful `INSERT`. A deferred `BEGIN` sends no request, and the next result has the file's value |
| An R-Tree write and then `PRAGMA case_sensitive_like = 1`, in a transaction | `'a' LIKE 'A'` stays 1, also after the commit | 0 | Stock SQLite silently fails to apply the pragma ([bug 182](bugs/182-like-pragma-after-rtree-write.md)) |

Of 244 random transactions with FTS4 and FTS5 writes, savepoints, failures, schema changes and pragmas, SQL's `changes()` and
`total_changes()` differed in 4, each at a `DROP TABLE`. None had a failover.

[Bug 549](bugs/549-fixed-time-zone-is-unknown.md) has the differences in Django's expressions.
