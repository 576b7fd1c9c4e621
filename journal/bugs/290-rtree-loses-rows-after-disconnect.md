# Bug 290: another client's disconnect or deadline made an R-Tree lose its rows

- **Status:** fixed.
- **Found by:** a model-run check of differences from stock SQLite.
- **Symptom:** that of bug 289, without an inline run.
- **Cause:** a stopped request still started its remaining statements, each until its first progress callback. That interrupted the table's first use.
- **Fix:** no statement starts after a stop, and an interrupt in work that is not plain closes the connection. See [the design](../connection-reuse.md).
- **Test:** `no_statement_starts_after_a_stop`, `interrupt_leaves_nothing_in_the_pool`, and `tests/cases/sql/rtree_loses_rows_after_disconnect.py`.
