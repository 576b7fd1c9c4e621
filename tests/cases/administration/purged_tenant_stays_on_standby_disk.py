"""After `delete` and `purge` of a closed tenant, its former standby keeps the whole database file.

Trigger: the tenant has closed as idle before its deletion. `--control` keeps it open.
`--long` also waits for the servers' cleanup of unused directories, which runs every 600 s.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS, create_tenant

CASES = [
    Case(bug=360),
    Case(bug=360, flags="--long", excluded="it takes 11 minutes"),
]

TENANTS = [f"app{index}" for index in range(30)]
MARKER = "personal-data-of-a-purged-tenant"
REMOVAL_TIMEOUT = 660 if "--long" in sys.argv else 30


def list_files_with_marker(cluster: Cluster) -> list[str]:
    paths = []
    for path in sorted(cluster.directory.glob("s?/tenants/*/*")):
        try:
            if MARKER.encode() in path.read_bytes():
                paths.append(str(path.relative_to(cluster.directory)))
        except OSError:
            pass
    return paths


def check_purge(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(5, *SMALL_SERVER_FLAGS, "--tenant-idle-timeout", "1h" if is_control else "8s")

    def create_with_row(tenant: str) -> None:
        create_tenant(cluster, tenant)
        cluster.execute_sql(tenant, f"INSERT INTO t VALUES (1, '{MARKER}')")

    def delete_and_purge(tenant: str) -> None:
        if not is_control:
            wait_until(lambda: cluster.call_admin("GET", f"tenants/{tenant}")["state"] == "closed", "the closure")
            time.sleep(2)
        cluster.call_admin("DELETE", f"tenants/{tenant}")
        cluster.call_admin("POST", f"tenants/{tenant}/purge")

    with ThreadPoolExecutor(len(TENANTS)) as executor:
        list(executor.map(create_with_row, TENANTS))
        wait_until(lambda: len(list_files_with_marker(cluster)) >= 2 * len(TENANTS), "the standbys' files")
        list(executor.map(delete_and_purge, TENANTS))
    deadline = time.monotonic() + REMOVAL_TIMEOUT
    while paths := list_files_with_marker(cluster):
        if time.monotonic() > deadline:
            raise BugFound(
                f"expected no row {REMOVAL_TIMEOUT} s after the purge of {len(TENANTS)} tenants; it is in {paths}"
            )
        time.sleep(1)
    return "no file has the row"


run_case(check_purge)
