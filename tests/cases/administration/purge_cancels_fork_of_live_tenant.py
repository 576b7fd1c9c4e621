"""A purge of an earlier tenant of a name cancels a running fork of the live, undeleted tenant of that name.

The name has two deleted tenants. The second is undeleted, and a fork of it waits for one PUT while the first is
purged. Expected: the fork succeeds, as it uses no layer of the purged tenant. `--control` leaves the purge out.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case
from support.cluster import start_cluster

CASES = [Case(bug=456)]


def check_fork(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, 1)
    for _ in range(2):
        cluster.call_admin("PUT", "tenants/app")
        cluster.execute_sql("app", "CREATE TABLE t AS SELECT randomblob(2000000) AS value")
        cluster.call_admin("POST", "tenants/app/snapshot")
        cluster.call_admin("DELETE", "tenants/app")
    cluster.call_admin("POST", "tenants/app/undelete", {})
    cluster.set_store_faults({"kind": "stall", "method": "PUT", "key_contains": "fork/boot"})
    with ThreadPoolExecutor(2) as pool:
        fork = pool.submit(cluster.call_admin, "PUT", "tenants/fork", {"seed": {"tenant": "app"}})
        time.sleep(2)
        purge = None if is_control else pool.submit(cluster.call_admin, "POST", "tenants/app/purge")
        time.sleep(3)
        cluster.set_store_faults()
    assert purge is None or purge.exception() is None
    if error := fork.exception():
        raise BugFound(f"expected a fork of the live tenant, got {error}")
    return "the fork succeeded"


run_case(check_fork)
