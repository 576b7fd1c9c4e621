"""A level change is applied a second time after a partition, and overrides a later one.

Trigger: the link from one server to a tenant's owner drops packets. `PATCH durability=replicated` through
that server succeeds, by a retry that the standby relays. The operator then sets `bucket`, which succeeds.
When the link heals, TCP delivers the first attempt of the first request, and the owner executes it.

Expected: the tenant stays at `bucket`, so a later acknowledged write survives the loss of every disk.
`--control` sends the first request through the owner, with the same partition.
"""

import re
import subprocess
import time

from harness import BugFound, Case, Cluster, RequestError, Server, run_case

CASES = [Case(bug=9)]


def cut_open_connections(source: Server, target: Server) -> None:
    """Extend `cut_link` to the open connections by port, since a closed socket no longer has a group id."""
    listing = subprocess.run(
        ["ss", "-Htnp", "dst", f"{target.host}:8081"], capture_output=True, text=True, check=False
    ).stdout
    for line in listing.splitlines():
        if f"pid={source.process.pid}," in line:
            port = re.search(r":(\d+)\s", line).group(1)
            rule = f"chain input {{ type filter hook input priority 0; tcp sport {port} tcp dport 8081 drop; }}"
            subprocess.run(["nft", "-f", "-"], input=f"table ip partition {{ {rule}; }}", text=True, check=True)


def run_level_changes(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", 2)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(v)")
    group = cluster.wait_for_group("app")
    owner, router = group[0], next(server for server in servers if server not in group)
    cluster.execute_sql("app", "INSERT INTO t VALUES (1)", via=router)

    def get_level() -> str:
        return cluster.call_admin("GET", "tenants/app", via=owner)["durability"]

    cut_open_connections(router, owner)
    cluster.cut_link(router, owner)
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"}, via=owner if is_control else router)
    assert get_level() == "replicated"
    cluster.call_admin("PATCH", "tenants/app", {"durability": "bucket"}, via=owner)
    assert get_level() == "bucket"
    cluster.heal_links()
    time.sleep(15)
    level = get_level()

    for value in (2, 3):
        cluster.execute_sql("app", f"INSERT INTO t VALUES ({value})", via=owner)
    for server in servers:
        server.process.kill()
    for server in servers:
        server.stop_process(wipe_disk=True)
    cluster.start_server("s5")
    try:
        rows, error = cluster.execute_sql("app", "SELECT v FROM t"), None
    except RequestError as caught:
        cluster.call_admin("POST", "tenants/app/accept-data-loss")
        rows, error = cluster.execute_sql("app", "SELECT v FROM t"), caught
    if level != "bucket" or len(rows) != 3:
        raise BugFound(f"expected level bucket and 3 rows; got level {level} and rows {rows}; first read: {error}")
    return f"level {level}, rows {rows}"


run_case(run_level_changes)
