"""ROLLBACK TO still waits 20 s for page memory and aborts its transaction (the rest of bug 156).

Trigger: while another tenant's transaction holds over half of --page-memory, `app` rolls back to a savepoint, fills
a temporary table of 5 MB, and rolls back to the savepoint again. No fault.
Expected: each ROLLBACK TO returns at once. `--control` makes the temporary table 5 KB.
"""

import contextlib
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=156)]

COUNTER = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {})"


def check_rollback(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", "--page-memory", "256MiB")
    for tenant in ("app", "other"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t(value, padding)")
    cluster.execute_sql("app", f"{COUNTER.format(4000)} INSERT INTO t SELECT 0, zeroblob(3000) FROM n")
    stream, other_stream = cluster.open_stream("app"), cluster.open_stream("other")
    stream.execute_sql("BEGIN", "UPDATE t SET value = 7", "SAVEPOINT s", "UPDATE t SET value = 8 WHERE rowid > 3560")
    other_stream.execute_sql("BEGIN", f"{COUNTER.format(150)} INSERT INTO t SELECT 0, zeroblob(1000000) FROM n")

    def keep_transaction_open() -> None:
        with contextlib.suppress(RequestError):
            while True:
                other_stream.execute_sql("SELECT 1")
                time.sleep(0.5)

    threading.Thread(target=keep_transaction_open, daemon=True).start()
    stream.execute_sql("ROLLBACK TO s")
    stream.execute_sql(f"CREATE TEMP TABLE scratch AS SELECT zeroblob({5000 if is_control else 5000000})")
    started_at, outcome = time.monotonic(), "success"
    try:
        stream.execute_sql("ROLLBACK TO s")
    except RequestError as error:
        assert error.code != "STREAM_EXPIRED", error
        outcome = str(error)
    duration = time.monotonic() - started_at
    try:
        state = stream.execute_sql("SELECT value FROM t WHERE rowid = 4000")
    except RequestError as error:
        state = error.code
    summary = f"the second ROLLBACK TO took {duration:.1f} s and returned {outcome}; the next read returned {state}"
    if duration > 10:
        raise BugFound(summary)
    return summary


run_case(check_rollback)
