"""A server that was cut off from a `replicated` group deposes its healthy owner when the partition ends.

A fourth server, which is not in the group, loses its links to the others and gets one request, which fails. The store
then goes down, and the partition ends. Expected: reads and writes go on, since all three members are up and were
never cut off from each other (docs/guarantees.md, Durability levels). `--control` sends the fourth server no request.
With `--store-up` there is no outage, and the tenant is expected to keep its owner.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.cluster import SERVER_FLAGS, create_tenant
from support.sql import try_sql

CASES = [Case(bug=428), Case(bug=428, flags="--store-up")]
RESOURCES = Resources(seconds=90)
OBSERVATION_SECONDS = 15


def check_group_after_partition(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    servers = cluster.start_servers(4, *SERVER_FLAGS)
    group = create_tenant(cluster, "app", "replicated")
    owner, [router] = group[0], [server for server in servers if server not in group]
    cluster.execute_sql("app", "INSERT INTO t VALUES (1, 0)", via=router)
    wait_until(lambda: cluster.call_admin("GET", "tenants/app")["state"] == "complete", "the fill")
    cluster.isolate_servers(router)
    if not is_control:
        print("request through the isolated server:", str(try_sql(cluster, "app", "SELECT 1 FROM t", via=router))[:80])
    if "--store-up" not in sys.argv:
        cluster.set_store_faults({"kind": "down"})
    time.sleep(3)
    cluster.execute_sql("app", "UPDATE t SET value = value + 1", via=owner)
    cluster.heal_links()
    healed_at = time.monotonic()
    while (elapsed := time.monotonic() - healed_at) < OBSERVATION_SECONDS:
        result = try_sql(cluster, "app", "UPDATE t SET value = value + 1", via=owner)
        if isinstance(result, RequestError):
            read = try_sql(cluster, "app", "SELECT value FROM t", via=owner)
            raise BugFound(
                f"expected the group to go on, but {elapsed:.1f} s after the partition a write got "
                f"{str(result)[:120]}, and a read then got {str(read)[:120]}"
            )
        time.sleep(0.1)
    if "--store-up" in sys.argv and (new_owner := cluster.wait_for_group("app")[0]) is not owner:
        raise BugFound(f"expected the healthy owner {owner.node_id} to stay, got the owner {new_owner.node_id}")
    return "the group kept its owner, and every write succeeded"


run_case(check_group_after_partition)
