# Bug 217: Python's `libsql` reports an earlier write's counters after `RETURNING`

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/returning_reports_previous_counters.py`, as an expected failure.
- **Symptom:** after a write with `RETURNING`, `lastrowid` and `rowcount` are those of an earlier write.
- **Cause:** the package runs a statement that has columns in a cursor. It ignores the `last_insert_rowid` of the cursor's `step_end`, and reads `rowcount` before it reaches that entry.
- **Options:** the server's entries are right. It could only refuse these packages' writes with `RETURNING`, which would break every program that reads just the returned rows.
- **Tried:** two changes of the responses, through a proxy. A `describe` without columns makes the package use a pipeline: both counters are right, but `fetchall()` returns `None`. A `step_end` before the rows loses the rows and corrects neither counter.
- **Advice:** use the returned rows, or `SELECT last_insert_rowid(), changes()`, which is right.
