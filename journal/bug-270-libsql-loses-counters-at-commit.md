# Bug 270: in the `libsql` packages, `last_insert_rowid()` and `changes()` are 0 after a commit

- **Status:** narrowed.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/libsql_loses_counters_at_commit.py`, also with `--node`. With `--changes` or `--begin` it is an expected failure.
- **Symptom:** `SELECT last_insert_rowid()` returned 0 after Python's `commit()`. In Node.js, the write after an autocommitted `INSERT` stored that 0.
- **Cause:** the packages close their stream with each commit and drop its baton, so their next request is that of a new connection. No server can restore the counters.
- **Fix:** their prepared query or row write fails with `STREAM_STATE_DISCARDED` if it calls `last_insert_rowid()`, before any `RETURNING`, on a stream with no state and zero counters.
- **Test:** `libsql_cannot_read_the_last_rowid_of_a_closed_stream`.
- **Cost:** the same call fails on a new connection, where SQLite returns 0, and in a program that ignores its value.
- **Open:** 0 is a meaningful result of `changes()` and `total_changes()`, and of `last_insert_rowid()` after an ignored `INSERT` in a transaction. Scripts, whose form Rust's `Connection::execute` shares, are not refused: Python's `Connection.executescript` would hide the error and lose the write. A call in a view or trigger is not seen.

## An `INSERT`'s later rows

- **Found by:** a model-run check of the fix.
- **Case:** `multirow_insert_is_refused.py`, also with `--python`. This regression refused a row that reads the rowid of its statement's previous row.
- **Fix:** a call after an `INSERT`'s first `VALUES` row or `UNION ALL` is not refused. The test above covers both.
- **Open:** as in `2c31e40`, such a call silently stores 0 if the statement has set no rowid by then. `RETURNING`, a trigger (`--trigger`) or a `SELECT` from the target makes SQLite evaluate all rows first. A `WITHOUT ROWID` target or an upserted first row sets no rowid. A call in one `SELECT` that a `CASE` skips for the first row is still refused.
