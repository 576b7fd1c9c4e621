"""ROLLBACK TO still waits for page memory, fails after 20 s and aborts its transaction (the rest of bug 129).

Trigger: tenant `app` updates 16 MB, opens a savepoint and updates 440 cached rows again. Another tenant's transaction then
grows to 150 MB, over half of --page-memory (256 MiB here), and stays active. `app` sends ROLLBACK TO. With
`--constraint` it sends an UPDATE that violates a CHECK instead. No fault.
Expected: ROLLBACK TO returns at once, and the UPDATE fails at once with SQLITE_CONSTRAINT.
`--control` makes the other transaction 1 MB.
"""

import contextlib
import sys
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [
    Case(bug=156),
    Case(bug=156, flags="--constraint"),
]

COUNTER = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {})"


def check_rollback(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", "--page-memory", "256MiB")
    for tenant in ("app", "other"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t(value CHECK (value >= 0), padding)")
    cluster.execute_sql("app", f"{COUNTER.format(4000)} INSERT INTO t SELECT 0, zeroblob(3000) FROM n")
    stream, other_stream = cluster.open_stream("app"), cluster.open_stream("other")
    stream.execute_sql("BEGIN", "UPDATE t SET value = 7", "SAVEPOINT s", "UPDATE t SET value = 8 WHERE rowid > 3560")
    counter = COUNTER.format(1 if is_control else 150)
    other_stream.execute_sql("BEGIN", f"{counter} INSERT INTO t SELECT 0, zeroblob(1000000) FROM n")

    def keep_transaction_open() -> None:
        with contextlib.suppress(RequestError):
            while True:
                other_stream.execute_sql("SELECT 1")
                time.sleep(0.5)

    threading.Thread(target=keep_transaction_open, daemon=True).start()
    sql = "UPDATE t SET value = 3999 - rowid WHERE rowid > 3560" if "--constraint" in sys.argv else "ROLLBACK TO s"
    started_at, outcome = time.monotonic(), "success"
    try:
        stream.execute_sql(sql)
    except RequestError as error:
        assert error.code != "STREAM_EXPIRED", error
        outcome = str(error)
    duration = time.monotonic() - started_at
    try:
        state = stream.execute_sql("SELECT value FROM t WHERE rowid = 4000")
    except RequestError as error:
        state = error.code
    summary = f"{sql} took {duration:.1f} s and returned {outcome}; the next read returned {state}"
    if duration > 10:
        raise BugFound(summary)
    return summary


run_case(check_rollback)
