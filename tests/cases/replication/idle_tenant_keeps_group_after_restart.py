"""An idle `replicated` tenant keeps depending on its members' disks after all three have restarted.

Trigger: the bucket has every commit. The three members are killed at once, and restart on their disks. Nobody queries
the tenant. Each of them then restarts on an empty disk, 15 s after the one before.

Expected: the group is replaced within seconds of each loss, so the tenant answers.
Actual: no restarted server knows that it is a member. The tenant needs `accept-data-loss`, which loses no row.
`--control` sends a write after the first restart.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.processes import kill_servers
from support.sql import retry_sql

CASES = [Case(bug=476)]

RESOURCES = Resources(seconds=110)

COUNT_SQL = "SELECT count(*) FROM t"
LOSS_INTERVAL_SECONDS = 15


def check_idle_tenant(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, *SMALL_SERVER_FLAGS)
    create_tenant(cluster, "app")
    cluster.execute_sql("app", "INSERT INTO t(value) VALUES (0)")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    group = cluster.wait_for_group("app")
    kill_servers(group)
    for server in group:
        cluster.start_server(server.node_id, *SMALL_SERVER_FLAGS)
    if is_control:
        retry_sql(cluster, "app", "UPDATE t SET value = 1", group[0])
    for server in group:
        time.sleep(LOSS_INTERVAL_SECONDS)
        server.stop_process(wipe_disk=True)
        cluster.start_server(server.node_id, *SMALL_SERVER_FLAGS)
    if isinstance(result := retry_sql(cluster, "app", COUNT_SQL, group[0]), RequestError):
        cluster.call_admin("POST", "tenants/app/accept-data-loss")
        recovered = retry_sql(cluster, "app", COUNT_SQL, group[0])
        raise BugFound(f"expected 1 row, got {result}; after accept-data-loss: {recovered}")
    if result != [(1,)]:
        raise BugFound(f"expected 1 row, got {result}")
    return "1 row"


run_case(check_idle_tenant)
