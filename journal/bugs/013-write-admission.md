# Writes that skipped the backlog limit

**Found by** a model-run check of SQL, replica groups and client histories.

**Cases:** `tests/cases/sql/stored_sql_bypasses_write_backlog.py`, `tests/cases/overload/stored_sql_bypasses_write_backlog.py`, `tests/cases/overload/stored_sql_write_ignores_backlog_limit.py`, `tests/cases/overload/chained_transactions_bypass_write_backlog.py`.

**Symptom.** With the store down, a `replicated` tenant acknowledged writes without limit if they came by `sql_id`, or in requests that ended in `COMMIT; BEGIN IMMEDIATE`. Memory and the loss window had no bound.

**Cause.** The backlog was checked once for each request, and only if its text looked like a write and its stream did not hold the write lock. Queued writers were checked before their wait.

**Fix.** `LiveFile` calls the `WriteAdmission` of its `WriteAccess` when a transaction has taken the write lock, and again before it commits. SQLite decides what a write is, so no form of request avoids the call. A request that has not committed fails as a whole with the refusal. One that has committed gets a response, in which the refused statement and every later write fail with `SQLITE_IOERR` and the cause.

I first let the callback wait 1 s for a stall to end, as a predicted write does. That wait holds the write lock and a thread, so it is left to the check before the lock.

**Tests:** `crates/pagefill-cluster/tests/write_admission.rs`.

**Cost.** A write by `sql_id` is refused at once during a stall, where one sent as text first waits 1 s.
