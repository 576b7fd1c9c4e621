"""A router's restart expires a transaction, if its client commits another one while the first has a request in flight.

This is `held_commit_expires_outer_transaction.py --slow` for an asynchronous client: it awaits a query of the outer
transaction together with the inner COMMIT, and then pauses for 3.4 s, which is below the idle timeout of 5 s.
It sends a request to another server if its connection is refused. `--control` omits the SIGTERM.
`--sequential` awaits the query before the inner COMMIT, and must pass too.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=238)]

QUERY = "WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s WHERE x < 500000) SELECT count(*) FROM s"


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    owners = []
    for tenant in ("app", "audit"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t (value)")
        owners.append(cluster.wait_for_group(tenant)[0])
    router, fallback, *_ = [server for server in servers if server not in owners]

    def execute_sql(stream, sql):
        try:
            stream.execute_sql(sql, close=sql == "COMMIT")
        except RequestError as error:
            if "ConnectionRefused" not in str(error):
                raise
            stream.url = stream.url.replace(router.url, fallback.url)
            stream.execute_sql(sql, close=sql == "COMMIT")

    outer, inner = cluster.open_stream("app", router), cluster.open_stream("audit", router)
    for stream in (outer, inner):
        stream.execute_sql("BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)")
    if not is_control:
        router.process.terminate()
    time.sleep(1)
    execute_sql(outer, "INSERT INTO t VALUES (2)")
    query = ThreadPoolExecutor().submit(execute_sql, outer, QUERY)
    time.sleep(0.01)
    if "--sequential" in sys.argv:
        query.result()
    started_at = time.monotonic()
    execute_sql(inner, "COMMIT")
    query.result()
    summary = f"the inner COMMIT took {time.monotonic() - started_at:.1f} s"
    time.sleep(3.4)
    try:
        execute_sql(outer, "COMMIT")
    except RequestError as error:
        raise BugFound(f"expected the outer COMMIT to succeed, got {error.code}; {summary}") from None
    return summary


run_case(run_scenario)
