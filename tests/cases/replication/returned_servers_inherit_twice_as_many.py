"""Servers that returned with empty disks become the standby of twice as many tenants as the mean, and inherit them.

16 servers in eight racks hold 800 equal tenants. Three racks are lost in turn and return empty; then a fourth is lost.
Expected: before that loss, no server is the standby of over 1.7 times the mean. `--control` has only the last loss.
`--rebalance` leaves the moves for balance on, which the 600-server run did not, and gives them 60 s.
"""

import collections
import random
import statistics
import sys
import time

from harness import BugFound, Case, Cluster, Resources, Server, run_case, wait_until
from support.traffic import ALL_CPUS, run_parallel, start_pinned_server, wait_for_groups, wait_for_servers

CASES = [Case(bug=368, excluded="It measures rates, and needs a quiet machine")]
RESOURCES = Resources(seconds=80, cores=2, memory_gib=4)

RACK_COUNT, SERVER_COUNT, TENANT_COUNT = 8, 16, 800
TENANTS = [f"t{index}" for index in range(TENANT_COUNT)]


def start_server(cluster: Cluster, index: int) -> Server:
    rack, rebalances = f"r{index % RACK_COUNT}", "--rebalance" in sys.argv
    return start_pinned_server(cluster, f"s{index}", ALL_CPUS, "--worker-threads", 1, rack=rack, rebalances=rebalances)


def lose_rack(cluster: Cluster, rack: str) -> list[int]:
    """Return how many tenants each survivor has inherited, once every group is whole."""
    lost_servers = {name: server for name, server in cluster.servers.items() if server.rack == rack}
    lost_tenants = [
        name for name, status in wait_for_groups(cluster, TENANTS).items() if status["owner"] in lost_servers
    ]
    for server in lost_servers.values():
        server.process.kill()
    for server in lost_servers.values():
        server.stop_process(wipe_disk=True)

    def get_new_statuses() -> dict | None:
        statuses = wait_for_groups(cluster, TENANTS)
        members = {status[role] for status in statuses.values() for role in ("owner", "standby", "witness")}
        return None if members & set(lost_servers) else statuses

    statuses = wait_until(get_new_statuses, "the new groups")
    counts = collections.Counter(statuses[tenant]["owner"] for tenant in lost_tenants)
    return [counts[name] for name in cluster.servers if name not in lost_servers]


def check_inheritance(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--first-byte-ms", "5-10")
    servers = [start_server(cluster, index) for index in range(SERVER_COUNT)]
    wait_for_servers(cluster, servers)

    def create_tenant(tenant: str) -> None:
        server = random.choice(servers)
        cluster.call_admin("PUT", f"tenants/{tenant}", via=server)
        cluster.execute_sql(tenant, "CREATE TABLE t (value)", via=server)

    run_parallel(create_tenant, TENANTS, 16)
    for rack_index in range(0 if is_control else 3):
        lose_rack(cluster, f"r{rack_index}")
        for index in range(rack_index, SERVER_COUNT, RACK_COUNT):
            start_server(cluster, index)
        wait_for_servers(cluster, servers)
        time.sleep(5)
    if "--rebalance" in sys.argv:
        time.sleep(60)
    statuses = wait_for_groups(cluster, TENANTS).values()
    owner_counts, standby_counts = (
        [sum(status[role] == server.node_id for status in statuses) for server in servers]
        for role in ("owner", "standby")
    )
    inherited_counts = lose_rack(cluster, "r3")
    summary = (
        f"standby roles {standby_counts}; owned {owner_counts}; the next loss passed a server "
        f"{statistics.median(inherited_counts)} tenants at the median and up to {max(inherited_counts)}"
    )
    if max(standby_counts) > 1.7 * TENANT_COUNT / SERVER_COUNT:
        raise BugFound(
            f"expected at most {1.7 * TENANT_COUNT / SERVER_COUNT:.0f} standby roles on a server; got {summary}"
        )
    return summary


run_case(check_inheritance)
