"""A shutdown in a store outage takes its whole timeout and ends with status 1. The script prints the duration.

The owner of a tenant under writes gets SIGTERM. The first argument is the fault: the store is `down`, it `stall`s,
it is down for the `owner` alone, the owner is `isolated` from its peers, or `all` servers stop.
`--replicated` sets that level. `--control` omits the fault.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.sql import retry_sql, try_sql

CASES = [Case(bug=509, flags="down"), Case(bug=509, flags="stall --replicated")]
RESOURCES = Resources(seconds=60)


def check_shutdown(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, *SMALL_SERVER_FLAGS)
    owner, standby, _ = create_tenant(cluster, "app", "replicated" if "--replicated" in sys.argv else "bucket")
    fault = "" if is_control else sys.argv[1]

    def count_acknowledged_writes() -> int:
        count = 0
        while owner.is_running():
            count += not isinstance(
                try_sql(cluster, "app", "INSERT INTO t (value) VALUES (1)", via=owner), RequestError
            )
            time.sleep(0.05)
        return count

    writer = ThreadPoolExecutor().submit(count_acknowledged_writes)
    time.sleep(1)
    if fault in ("down", "stall"):
        cluster.set_store_faults({"kind": fault})
    elif fault == "owner":
        cluster.set_store_faults({"kind": "down", "client": owner.node_id})
    elif fault == "isolated":
        cluster.isolate_servers(owner)
    time.sleep(0.5)
    started_at = time.monotonic()
    for server in servers if fault == "all" else [owner]:
        server.process.send_signal(signal.SIGTERM)
    status, duration = owner.process.wait(90), time.monotonic() - started_at
    if status != 0:
        raise BugFound(f"expected status 0, got {status} after {duration:.1f} s")
    cluster.set_store_faults()
    cluster.heal_links()
    for server in servers if fault == "all" else []:
        server.process.wait(90)
        cluster.start_server(server.node_id, *SMALL_SERVER_FLAGS)
    write_count = writer.result()
    [(row_count,)] = retry_sql(cluster, "app", "SELECT count(*) FROM t", standby, timeout=60)
    if row_count < write_count:
        raise BugFound(f"expected at least {write_count} rows, got {row_count}")
    return f"the shutdown took {duration:.1f} s"


run_case(check_shutdown)
