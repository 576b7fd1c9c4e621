"""While a tenant moves to a new server in its owner's rack, its group spans two racks and stops replicating.

The cluster has three zones with one rack each. A server joins the first owner's rack, and asks for tenants. A cap on
the fill stands for a large tenant. `--control` adds the server in a fourth zone.
"""

import time

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS, import_database, wait_for_members

CASES = [Case(bug=370)]
RESOURCES = Resources(seconds=70, memory_gib=2)
TENANTS = [f"app{index}" for index in range(8)]
TOLERATED_SECONDS, OBSERVED_SECONDS = 10, 35
SCHEMA = (
    "CREATE TABLE t (id INTEGER PRIMARY KEY, value)",
    (
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30000) "
        "INSERT INTO t SELECT i, randomblob(1000) FROM n"
    ),
)


def check_groups(cluster: Cluster, is_control: bool) -> str:
    zones = {"s1": "a", "s2": "b", "s3": "c", "s4": "d" if is_control else "a"}

    def start_server(node_id: str, *flags: object):
        return cluster.start_server(node_id, *SMALL_SERVER_FLAGS, "--zone", zones[node_id], *flags, rack="rack1")

    def list_statuses() -> list[dict]:
        return [cluster.call_admin("GET", f"tenants/{tenant}") for tenant in TENANTS]

    cluster.start_store("--no-fsync", "--worker-threads", 2)
    # The first server opens every tenant, so that the moves begin there.
    first_server = start_server("s1")
    for tenant in TENANTS:
        import_database(cluster, tenant, *SCHEMA)
        cluster.call_admin("PATCH", f"tenants/{tenant}", {"durability": "replicated"})
    wait_for_members(cluster, [first_server, *(start_server(id, "--rebalance-interval", "0s") for id in ("s2", "s3"))])
    wait_until(lambda: all(s["is_replicating"] and s["state"] == "complete" for s in list_statuses()), "replication")
    start_server("s4", "--rebalance-interval", "2s", "--fill-mb-per-s", 1)
    wait_until(lambda: "moving a tenant" in first_server.log_path.read_text(), "a move")
    narrow_since, deadline = {}, time.monotonic() + OBSERVED_SECONDS
    while (now := time.monotonic()) < deadline:
        for status in list_statuses():
            members = [status[role] for role in ("owner", "standby", "witness")]
            if status["is_replicating"] and len({zones[member] for member in members if member}) == 3:
                narrow_since.pop(status["name"], None)
            elif now - narrow_since.setdefault(status["name"], now) > TOLERATED_SECONDS:
                raise BugFound(
                    f"expected groups in three zones, but for over {TOLERATED_SECONDS} s {status['name']} has the owner, "
                    f"standby and witness {members} in the zones {[zones.get(member) for member in members]}, and "
                    f"is_replicating is {status['is_replicating']}; {len(narrow_since)} tenants are affected"
                )
        time.sleep(0.5)
    return "every group spans three zones"


run_case(check_groups)
