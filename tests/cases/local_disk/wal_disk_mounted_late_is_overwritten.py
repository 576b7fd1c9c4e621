"""A disk that is mounted over `--wal-dir` after the server's start is overwritten, with the only copies of commits.

Trigger: the three servers of a `replicated` tenant lose power, and start before their log disks are mounted. The
disks are then mounted, and another `replicated` tenant commits. The log opens its files by path, so it writes over the
returned disk's files. The servers are then restarted to read their disks.

Expected (docs/guarantees.md: the tenant "opens again when any of them returns with its disk, even if it has run
without that disk meanwhile"): all rows return. `--control` mounts the disks only while the servers are stopped.
"""

import subprocess
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import SERVER_FLAGS, create_replicated_tenant, wait_for_members
from support.disk import enter_mount_namespace
from support.processes import kill_servers
from support.sql import count_rows, insert_rows

CASES = [Case(bug=7)]

RESOURCES = Resources(seconds=50)

NODE_IDS = ("s1", "s2", "s3")
OTHER_COMMIT_COUNT = 150


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()

    def mount_disks() -> None:
        for node_id in NODE_IDS:
            paths = [cluster.directory / f"{node_id}-{name}" for name in ("disk", "wal")]
            for path in paths:
                path.mkdir(exist_ok=True)
            subprocess.run(["mount", "--bind", *paths], check=True)

    def unmount_disks() -> None:
        for node_id in NODE_IDS:
            subprocess.run(["umount", "--lazy", cluster.directory / f"{node_id}-wal"], check=True)

    def start_servers() -> None:
        for node_id in NODE_IDS:
            flags = ("--wal-dir", cluster.directory / f"{node_id}-wal", "--takeover-timeout", "3s")
            cluster.start_server(node_id, *SERVER_FLAGS, *flags)
        wait_for_members(cluster, list(cluster.servers.values()))

    cluster.start_store("--no-fsync")
    mount_disks()
    start_servers()
    servers = list(cluster.servers.values())
    owner = create_replicated_tenant(cluster, "app", "CREATE TABLE t(v)")[0]
    cluster.call_admin("POST", "tenants/app/checkpoint")
    insert_rows(cluster, "app", 20, owner)
    kill_servers(servers)
    unmount_disks()
    start_servers()
    assert "accept-data-loss" in str(count_rows(cluster, "app"))
    if not is_control:
        mount_disks()
    create_replicated_tenant(cluster, "other", "CREATE TABLE t(k INTEGER PRIMARY KEY, v)")
    for _ in range(OTHER_COMMIT_COUNT):
        cluster.execute_sql("other", "REPLACE INTO t VALUES (1, randomblob(1000000))")
    cluster.call_admin("POST", "tenants/other/checkpoint")
    kill_servers(servers)
    if is_control:
        mount_disks()
    start_servers()
    time.sleep(3)
    results = [count_rows(cluster, "app", server) for server in servers]
    unmount_disks()
    if results != [20] * 3:
        raise BugFound(f"expected 20 rows with all three disks mounted; got {results[-1]}")
    return "all 20 rows returned"


run_case(run_scenario)
