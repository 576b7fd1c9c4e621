"""A server forgets the `replicated` commits of its intact write-ahead log after 65 starts without it, or 256 with it.

Trigger: all three members of a `replicated` tenant are killed, and two lose their disks. The third is then started
65 times while its disk is not mounted, and once more with the disk. With `--crash-loop` it keeps its disk, and is
killed right after each of 256 starts.

Expected (D4, D9): `accept-data-loss` opens the tenant with every acknowledged row.
`--control` uses 5 starts.
"""

import sys
import time

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until

CASES = [
    Case(bug=103),
    Case(bug=103, flags="--crash-loop"),
]

RESOURCES = Resources(seconds=50, cores=2)

ROW_COUNT = 20


def check_restarts(cluster: Cluster, is_control: bool) -> str:
    is_crash_loop = "--crash-loop" in sys.argv
    start_count = 5 if is_control else 256 if is_crash_loop else 65
    cluster.start_store("--no-fsync", "--first-byte-ms", "0-1")
    servers = cluster.start_servers(3, "--takeover-timeout", "3s")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    cluster.wait_for_group("app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    wait_until(lambda: cluster.call_admin("GET", "tenants/app")["is_replicating"], "replication")
    time.sleep(2)
    # This keeps a slow sync from sending the commits to the bucket.
    cluster.set_store_faults({"kind": "down", "method": "PUT", "key_contains": "/log/"})
    for value in range(ROW_COUNT):
        cluster.execute_sql("app", f"INSERT INTO t VALUES ({value})")
    for server in servers:
        server.process.kill()
    for server in servers:
        server.stop_process(wipe_disk=server is not servers[0])
    time.sleep(0.2)
    cluster.set_store_faults()

    survivor, disk_path = servers[0], cluster.directory / "unmounted-disk"
    if not is_crash_loop:
        survivor.data_directory.rename(disk_path)
    for _ in range(start_count):
        cluster.start_server(survivor.node_id).stop_process(wipe_disk=not is_crash_loop)
    if not is_crash_loop:
        disk_path.rename(survivor.data_directory)
    for server in servers:
        cluster.start_server(server.node_id)

    # One log decides only with an operator's consent.
    cluster.run_cli("accept-data-loss", "app", "--yes", "--url", survivor.url)
    rows = wait_until(lambda: cluster.execute_sql("app", "SELECT count(*) FROM t"), "the tenant", 20)
    if rows != [(ROW_COUNT,)]:
        raise BugFound(f"expected {ROW_COUNT} rows, got {rows}")
    return f"all {ROW_COUNT} rows after {start_count} starts"


run_case(check_restarts)
