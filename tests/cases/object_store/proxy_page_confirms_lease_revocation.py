"""A proxy's 200 page for lease revocations leaves a replaced group answering reads from an old state.

Trigger: nginx stands in front of the store with `error_page 502 503 504 =200 /maintenance.html`. A server that has
lost its links to the other servers takes a tenant over, and the upstream connections of its three revocations fail.
It acknowledges a write, and the former group, which was never revoked, answers reads without that write.

Expected (docs/guarantees.md): a read returns every write that was acknowledged before it began.
`--control` adds `etag off`. Needs nginx.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SERVER_FLAGS
from support.sql import count_rows, insert_rows
from support.store import start_maintenance_proxy

CASES = [Case(bug=12)]

OBSERVATION_SECONDS = 60


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    start_maintenance_proxy(cluster, has_etag=not is_control)
    servers = cluster.start_servers(4, *SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(v)")
    group = cluster.wait_for_group("app")
    owner, [isolated] = group[0], [server for server in servers if server not in group]
    insert_rows(cluster, "app", 1, isolated)
    time.sleep(3)
    cluster.isolate_servers(isolated)
    cluster.set_store_faults(
        {"kind": "down", "method": "PUT", "client": isolated.node_id, "key_contains": "revocations/", "count": 3}
    )
    time.sleep(0.5)
    insert_rows(cluster, "app", 1, isolated)
    acknowledged_at, stale_read_times = time.monotonic(), []
    cluster.set_store_faults()
    while time.monotonic() - acknowledged_at < OBSERVATION_SECONDS and count_rows(cluster, "app", owner) == 1:
        stale_read_times.append(time.monotonic() - acknowledged_at)
        time.sleep(0.25)
    if stale_read_times:
        raise BugFound(
            f"expected 2 rows; {len(stale_read_times)} reads through {owner.node_id} returned 1 row, the last "
            f"{stale_read_times[-1]:.1f} s after the second row was acknowledged"
        )
    return f"the former owner returned {count_rows(cluster, 'app', owner)} rows"


run_case(run_scenario)
