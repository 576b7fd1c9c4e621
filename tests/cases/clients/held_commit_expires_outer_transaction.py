"""The restart of a router expires a short transaction whose client commits other transactions meanwhile.

A client keeps a transaction of `app` open while it commits four transactions of `audit`, about 1 s in total.
It sends a request to another server if its connection is refused, as docs/operations.md advises.
The router, which owns neither tenant, gets SIGTERM. `--control` omits the signal.
With `--slow` the client pauses for 3.2 s before that outer COMMIT, which stays below the idle timeout of 5 s.
"""

import sys
import time

from harness import BugFound, Case, RequestError, run_case

CASES = [
    Case(bug=238),
    Case(bug=238, flags="--slow"),
]


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    owners = []
    for tenant in ("app", "audit"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t (value)")
        owners.append(cluster.wait_for_group(tenant)[0])
    router, fallback, *_ = [server for server in servers if server not in owners]
    slow_requests, durations = [], []

    def execute_sql(stream, sql):
        started_at = time.monotonic()
        try:
            stream.execute_sql(sql, close=sql == "COMMIT")
        except RequestError as error:
            if "ConnectionRefused" not in str(error):
                raise BugFound(
                    f"expected {sql} to succeed, got {error.code}; transactions took {durations} s before, "
                    f"and the slow requests were {slow_requests}"
                ) from None
            stream.url = stream.url.replace(router.url, fallback.url)
            execute_sql(stream, sql)
        if (duration := time.monotonic() - started_at) > 1:
            slow_requests.append((sql, round(duration, 1)))

    for index in range(6):
        started_at = time.monotonic()
        outer = cluster.open_stream("app", router)
        execute_sql(outer, "BEGIN IMMEDIATE")
        execute_sql(outer, "INSERT INTO t VALUES (1)")
        if index == 2 and not is_control:
            router.process.terminate()
        for _ in range(4):
            inner = cluster.open_stream("audit", router)
            execute_sql(inner, "BEGIN IMMEDIATE")
            execute_sql(inner, "INSERT INTO t VALUES (1)")
            time.sleep(0.1)
            execute_sql(inner, "COMMIT")
        if index == 2 and "--slow" in sys.argv:
            time.sleep(3.2)
        execute_sql(outer, "COMMIT")
        durations.append(round(time.monotonic() - started_at, 1))
    return f"transactions took {durations} s; slow requests: {slow_requests}"


run_case(run_scenario)
