"""An idle `replicated` tenant that lost its owner and standby keeps depending on the witness's disk.

Trigger: in a cluster of 6 racks, the owner and the standby of an idle tenant are lost with their disks. Nobody
queries the tenant for `--idle-seconds` (default 120). Then the witness is lost with its disk.
With `--unshipped`, one more row is acknowledged just before the first loss.

Expected: the group is replaced within seconds, so the tenant answers with every row after the third loss.
`--control` sends one write between the losses.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.processes import get_option
from support.sql import retry_sql

CASES = [Case(bug=73)]

RESOURCES = Resources(seconds=150)

COUNT_SQL = "SELECT count(*) FROM t"


def check_idle_tenant(cluster: Cluster, is_control: bool) -> str:
    idle_seconds = float(get_option("--idle-seconds", "120"))
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(6, *SMALL_SERVER_FLAGS)
    create_tenant(cluster, "app", "replicated")
    cluster.execute_sql("app", "INSERT INTO t(value) VALUES (0)")
    time.sleep(12)
    owner, standby, witness = group = cluster.wait_for_group("app")
    survivor = next(server for server in servers if server not in group)
    row_count = 1
    if "--unshipped" in sys.argv:
        cluster.execute_sql("app", "INSERT INTO t(value) VALUES (0)", via=owner)
        row_count += 1
    owner.process.kill()
    standby.process.kill()
    for server in (owner, standby):
        server.stop_process(wipe_disk=True)
    if is_control:
        retry_sql(cluster, "app", "UPDATE t SET value = 1", via=survivor)
    time.sleep(idle_seconds)
    witness.stop_process(wipe_disk=True)
    result = retry_sql(cluster, "app", COUNT_SQL, via=survivor)
    if isinstance(result, RequestError):
        cluster.call_admin("POST", "tenants/app/accept-data-loss", via=survivor)
        recovered = retry_sql(cluster, "app", COUNT_SQL, via=survivor)
        raise BugFound(f"expected {row_count} rows, got {result}; after accept-data-loss: {recovered}")
    if result != [(row_count,)]:
        raise BugFound(f"expected {row_count} rows, got {result}")
    return f"{row_count} rows"


run_case(check_idle_tenant)
