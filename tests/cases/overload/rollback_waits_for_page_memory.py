"""ROLLBACK waits 40 s for page memory, and keeps its tenant's write lock meanwhile.

Trigger: tenant `app` has updated 16 MB in an open transaction. Another tenant's transaction then grows to 150 MB,
over half of --page-memory (256 MiB here), and stays active. `app` sends ROLLBACK. No fault.

Expected: ROLLBACK frees memory and returns at once, and a one-row write of another client succeeds. No wait for
page memory lasts over 20 s (docs/sql.md, Limits). `--control` makes the other transaction 1 MB.
"""

import contextlib
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=129)]

COUNTER = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {})"


def check_rollback(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", "--worker-threads", "2", "--page-memory", "256MiB")
    for tenant in ("app", "other"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t(value, padding)")
    cluster.execute_sql("app", f"{COUNTER.format(4000)} INSERT INTO t SELECT 0, zeroblob(3000) FROM n")
    stream, other_stream = cluster.open_stream("app"), cluster.open_stream("other")
    stream.execute_sql("BEGIN", "UPDATE t SET value = value + 7")
    counter = COUNTER.format(1 if is_control else 150)
    other_stream.execute_sql("BEGIN", f"{counter} INSERT INTO t SELECT 0, zeroblob(1000000) FROM n")
    write_errors = []

    def keep_transaction_open() -> None:
        with contextlib.suppress(RequestError):
            while True:
                other_stream.execute_sql("SELECT 1")
                time.sleep(0.5)

    def write_row() -> None:
        try:
            cluster.execute_sql("app", "INSERT INTO t VALUES (1, NULL)")
        except RequestError as error:
            write_errors.append(str(error))

    threading.Thread(target=keep_transaction_open, daemon=True).start()
    writer = threading.Timer(1, write_row)
    writer.start()
    started_at = time.monotonic()
    stream.execute_sql("ROLLBACK")
    duration = time.monotonic() - started_at
    writer.join()
    summary = f"ROLLBACK took {duration:.1f} s; errors of a one-row write: {write_errors}"
    if duration > 5 or write_errors:
        raise BugFound(summary)
    return summary


run_case(check_rollback)
