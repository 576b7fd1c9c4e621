"""A restore in place beside an open read transaction cancels a write that has run for under a second.

The manual says that requests wait for a restore, which cancels a write after 5 s. `--delete` deletes the tenant
instead. `--control` has no read transaction.
"""

import sys
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.cluster import create_tenant, start_cluster

CASES = [Case(bug=543), Case(bug=543, flags="--delete")]
RESOURCES = Resources(cores=1)

WRITE_SQL = (
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300000) "
    "INSERT INTO t (value) SELECT max(i) FROM n"
)


def check_restore(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, 3)
    create_tenant(cluster, "app")
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    stop_event, outcomes = threading.Event(), []

    def write_rows() -> None:
        while not stop_event.is_set():
            started_at, failure = time.monotonic(), None
            try:
                cluster.execute_sql("app", WRITE_SQL)
            except RequestError as error:
                failure = error
            outcomes.append((time.monotonic() - started_at, failure))

    def read_rows(stream) -> None:
        try:
            while not stop_event.wait(0.5):
                stream.execute_sql("SELECT count(*) FROM t")
        except RequestError:
            pass

    threads = [threading.Thread(target=write_rows) for _ in range(2)]
    if not is_control:
        stream = cluster.open_stream("app")
        stream.execute_sql("BEGIN READONLY", "SELECT count(*) FROM t")
        threads.append(threading.Thread(target=read_rows, args=(stream,)))
    for thread in threads:
        thread.start()
    wait_until(lambda: len(outcomes) >= 4, "the first writes")
    if "--delete" in sys.argv:
        cluster.call_admin("DELETE", "tenants/app")
    else:
        cluster.call_admin("POST", "tenants/app/restore", {"txid": txid})
    stop_event.set()
    for thread in threads:
        thread.join()
    for duration, error in outcomes:
        if error and error.code == "SQLITE_INTERRUPT" and duration < 4:
            raise BugFound(f"a write was cancelled after {duration:.2f} s, expected at least 5 s: {error}")
    return f"none of {len(outcomes)} writes was cancelled"


run_case(check_restore)
