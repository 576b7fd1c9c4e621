"""A standby that has passed its takeover on fails the writes that waited for it.

Trigger: the standby's GETs fail below a `bucket` tenant's prefix, and the owner is killed.

Expected: all writes succeed once another server owns the tenant. `--control` leaves the GET fault out.
`--many` sends 24 writes through each server but the standby.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Server, run_case

CASES = [Case(bug=223)]

TENANT = "unreadable"


def check_writes(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", "2")
    servers = cluster.start_servers(5, "--worker-threads", "2", "--wal-size", "64MiB", "--takeover-timeout", "300ms")
    cluster.call_admin("PUT", f"tenants/{TENANT}")
    cluster.execute_sql(TENANT, "CREATE TABLE t(value)")
    time.sleep(5)
    owner, standby, _ = cluster.wait_for_group(TENANT)
    if not is_control:
        cluster.set_store_faults({"kind": "down", "method": "GET", "client": standby.node_id, "key_contains": TENANT})
    owner.stop_process()
    started_at = time.monotonic()

    def send_write(router: Server, delay: int) -> str | None:
        time.sleep(delay)
        failure = None
        try:
            cluster.execute_sql(TENANT, "INSERT INTO t VALUES (1)", via=router)
        except RequestError as error:
            failure = str(error)[:160]
        role = "standby" if router is standby else "other"
        print(f"{role}: sent at {delay} s, ended at {time.monotonic() - started_at:.1f} s: {failure or 'ok'}\n", end="")
        return failure

    routers = [server for server in servers if server is not owner and not ("--many" in sys.argv and server is standby)]
    pool = ThreadPoolExecutor(100)
    delays = [*range(12)] * 2 if "--many" in sys.argv else [1, 4, 15]
    futures = [pool.submit(send_write, router, delay) for router in routers for delay in delays]
    if failures := [failure for future in futures if (failure := future.result())]:
        raise BugFound(f"expected only successes, got {len(failures)} errors, such as {failures[0]}")
    return f"{len(futures)} writes succeeded"


run_case(check_writes)
