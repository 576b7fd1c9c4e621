"""After a zone's outage, the groups of `replicated` tenants stay in two zones, however long the third has been back.

Both servers of one zone are paused for 7 s. With `--restart` they are killed instead, and start again 5 s apart.
`--control` uses tenants at the level `bucket`, whose groups return within seconds.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, Server, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS, create_tenant, wait_for_members

CASES = [
    Case(bug=369),
    Case(bug=369, flags="--restart"),
]
RESOURCES = Resources(seconds=120)
TENANTS = [f"app{index}" for index in range(12)]
ZONES = {f"s{index + 1}": f"zone{index % 3}" for index in range(6)}
OUTAGE_SECONDS, RETURN_SECONDS = 7, 90


def check_groups(cluster: Cluster, is_control: bool) -> str:
    def start_server(node_id: str) -> Server:
        return cluster.start_server(node_id, *SMALL_SERVER_FLAGS, "--zone", ZONES[node_id])

    def list_narrow_groups() -> list[tuple[str, list[str]]]:
        """Write to each tenant, and return those whose groups lack a zone."""
        groups = []
        for tenant in TENANTS:
            cluster.execute_sql(tenant, "INSERT INTO t (value) VALUES (1)", via=servers[1])
            status = cluster.call_admin("GET", f"tenants/{tenant}", via=servers[1])
            groups.append((tenant, [ZONES[status[role]] for role in ("owner", "standby", "witness") if status[role]]))
        return [(tenant, zones) for tenant, zones in groups if len(set(zones)) < 3]

    cluster.start_store("--no-fsync", "--worker-threads", 2)
    servers = [start_server(node_id) for node_id in ZONES]
    wait_for_members(cluster, servers)
    level = "bucket" if is_control else "replicated"
    with ThreadPoolExecutor(len(TENANTS)) as executor:
        list(executor.map(lambda tenant: create_tenant(cluster, tenant, level), TENANTS))
    wait_until(lambda: not list_narrow_groups(), "groups in three zones")
    is_restart, lost_servers = "--restart" in sys.argv, servers[::3]
    for server in lost_servers:
        server.process.send_signal(signal.SIGKILL if is_restart else signal.SIGSTOP)
    time.sleep(OUTAGE_SECONDS)
    assert len(list_narrow_groups()) == len(TENANTS)
    for server in lost_servers:
        if is_restart:
            start_server(server.node_id)
            time.sleep(5)
        else:
            server.process.send_signal(signal.SIGCONT)
    wait_for_members(cluster, servers)
    returned_at = time.monotonic()
    while narrow_groups := list_narrow_groups():
        if time.monotonic() > returned_at + RETURN_SECONDS:
            raise BugFound(
                f"expected three zones in each group {RETURN_SECONDS} s after the zone's return, but "
                f"{len(narrow_groups)} of {len(TENANTS)} {level} groups have two, such as {narrow_groups[0]}"
            )
        time.sleep(2)
    return f"every group spans three zones after {time.monotonic() - returned_at:.0f} s"


run_case(check_groups)
