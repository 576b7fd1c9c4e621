"""During an upgrade, the list of tenants on upgraded servers omits or invents a tenant.

Trigger: an upgraded owner deletes a tenant, and an old server creates the name again at once. `migrate` then
skips that tenant with status 0. With `--purged`, an upgraded server reuses a name and an old one deletes and purges it,
so that `migrate` fails on it after the upgrade. `--control` runs this release on both servers.
"""

import os
import signal
import sys
import time

from harness import BINARY, BugFound, Case, Cluster, Server, run_case
from support.cluster import SMALL_SERVER_FLAGS, wait_for_members

CASES = [Case(bug=312), Case(bug=312, flags="--purged")]

NAMES = [f"app{index}" for index in range(24)]


def list_names_owned_by(cluster: Cluster, server: Server) -> list[str]:
    for name in NAMES:
        cluster.execute_sql(name, "CREATE TABLE t (value)")
    return [name for name in NAMES if cluster.call_admin("GET", f"tenants/{name}")["owner"] == server.node_id]


def check_list(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    previous_binary = BINARY if is_control else os.environ["PAGEFILL_PREVIOUS_BINARY"]
    previous = cluster.start_server("s1", *SMALL_SERVER_FLAGS, binary=previous_binary)
    upgraded = cluster.start_server("s2", *SMALL_SERVER_FLAGS)
    wait_for_members(cluster, [previous, upgraded])
    expected = set(NAMES)
    for name in NAMES:
        cluster.call_admin("PUT", f"tenants/{name}", via=previous)
    if "--purged" in sys.argv:
        name = list_names_owned_by(cluster, previous)[0]
        cluster.call_admin("DELETE", f"tenants/{name}", via=previous)
        cluster.call_admin("POST", f"tenants/{name}/undelete", via=upgraded)
        cluster.call_admin("DELETE", f"tenants/{name}", via=previous)
        cluster.call_admin("POST", f"tenants/{name}/purge", via=previous)
        expected.remove(name)
    else:
        names = list_names_owned_by(cluster, upgraded)
        # The race needs the owner's deletion of the entry to follow the creation. This delay makes that certain.
        if "--no-delay" not in sys.argv:
            cluster.set_store_faults({"kind": "slow", "delay_ms": 500, "method": "DELETE", "client": "s2"})
        for name in names:
            cluster.call_admin("DELETE", f"tenants/{name}", via=previous)
            time.sleep(0 if "--no-delay" in sys.argv else 0.2)
            cluster.call_admin("PUT", f"tenants/{name}", via=previous)
    time.sleep(2)
    cluster.set_store_faults()
    previous.stop_process(signal.SIGTERM)
    cluster.start_server("s1", *SMALL_SERVER_FLAGS)

    listed = {entry["name"] for entry in cluster.call_admin("GET", "tenants", via=upgraded)}
    input_directory = cluster.directory / "migrations"
    input_directory.mkdir()
    (input_directory / "001_create.sql").write_text("CREATE TABLE item (value)")
    result = cluster.run_cli("migrate", input_directory, "--url", upgraded.url, check=False)
    if listed != expected:
        raise BugFound(
            f"expected {len(expected)} tenants; the list omits {sorted(expected - listed)} and adds "
            f"{sorted(listed - expected)}; migrate exited with {result.returncode}: {result.stdout}"
        )
    return result.stdout


run_case(check_list)
