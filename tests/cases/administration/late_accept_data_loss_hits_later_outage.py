"""A delayed attempt of an earlier `accept-data-loss` discards the commits of a later group, whose disks are intact.

Trigger: a `replicated` tenant loses its three disks. `accept-data-loss` succeeds, but its first attempt stays in a
link that drops packets. The tenant gets a new group and acknowledges writes. That group loses power with intact
disks, and the link heals. The message names no epoch, so its receiver accepts a loss that no operator has accepted.

Expected (docs/guarantees.md): the commits survive a power loss, and return with the servers.
`--control` leaves the link up.
"""

import re
import time

from harness import BugFound, Case, Cluster, Resources, Server, run_case, send_request, wait_until
from support.cluster import SERVER_FLAGS, create_replicated_tenant
from support.network import cut_link_and_connections
from support.processes import kill_servers
from support.sql import count_rows, insert_rows

CASES = [Case(bug=9)]

RESOURCES = Resources(seconds=80)

OUTAGE_SECONDS = 35


def count_urgent_store_requests(server: Server) -> int:
    metrics = send_request("GET", f"{server.url}/metrics")[1]
    return sum(map(int, re.findall(r'pagefill_store_requests_total{[^}]*"urgent"[^}]*} (\d+)', metrics)))


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(5, *SERVER_FLAGS)
    group = create_replicated_tenant(cluster, "app", "CREATE TABLE t(v)")
    outsiders = [server for server in servers if server not in group]
    time.sleep(2)
    kill_servers(group)
    for server in group:
        server.stop_process(wipe_disk=True)
    assert "accept-data-loss" in str(count_rows(cluster, "app", outsiders[0]))
    # The first candidate is the server that tries to take the tenant over, and so keeps reading its log.
    earlier_counts = [count_urgent_store_requests(server) for server in outsiders]
    time.sleep(3)
    counts = [
        count_urgent_store_requests(server) - count for server, count in zip(outsiders, earlier_counts, strict=True)
    ]
    assert max(counts) > 0, counts
    candidate = outsiders[counts.index(max(counts))]
    [router] = [server for server in outsiders if server is not candidate]
    # The command's first attempt needs an open connection to the candidate.
    assert "accept-data-loss" in str(count_rows(cluster, "app", router))
    if not is_control:
        cut_link_and_connections(router, candidate, lambda: None)
    cluster.call_admin("POST", "tenants/app/accept-data-loss", via=router)
    for server in group:
        cluster.start_server(server.node_id, *SERVER_FLAGS)

    def get_status() -> dict:
        return cluster.call_admin("GET", "tenants/app", via=group[0])

    wait_until(lambda: count_rows(cluster, "app", group[0]) == 0 and get_status()["is_replicating"], "replication")
    time.sleep(1)
    cluster.call_admin("POST", "tenants/app/checkpoint", via=group[0])
    insert_rows(cluster, "app", 20, group[0])
    status = get_status()
    new_group = [cluster.servers[status[role]] for role in ("owner", "standby", "witness")]
    assert is_control or candidate not in new_group, status
    kill_servers(new_group)
    cluster.heal_links()
    time.sleep(OUTAGE_SECONDS)
    for server in new_group:
        cluster.start_server(server.node_id, *SERVER_FLAGS)
    wait_until(lambda: isinstance(count_rows(cluster, "app"), int), "the tenant")
    row_count = count_rows(cluster, "app")
    acceptance_count = sum(server.log_path.read_text().count("an operator has accepted") for server in servers)
    summary = f"{row_count} rows; one command caused {acceptance_count} accepted losses"
    if row_count != 20:
        raise BugFound(f"expected 20 rows after a power loss with intact disks, got {summary}")
    return summary


run_case(run_scenario)
