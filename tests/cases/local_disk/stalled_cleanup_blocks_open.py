"""The cleanup of unused directories on a stalled disk keeps a tenant from opening.

Trigger: a server has restarted, and still has the directory of the idle tenant `shop`. Its data file system
is frozen (`fsfreeze`: writes stall, reads work) when its periodic cleanup runs, 10 minutes after the start.
To save that wait, the script opens a tenant that is larger than the disk, which also starts the cleanup.
`--timer` waits for the 10 minutes instead, with three servers of which one stalls.

Expected: "Writes to the disk fail or stall: reads and commits go on from the bucket".
Actual: every request for `shop` hangs until the disk resumes.

`--control` does not start the cleanup, on the same frozen file system.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Stream, run_case
from support.cluster import import_database
from support.disk import enter_mount_namespace
from support.processes import run_command
from support.sql import generate_series

CASES = [Case(bug=189)]

REQUEST_TIMEOUT = 45
CLEANUP_INTERVAL = 600
QUERY = "SELECT count(*) FROM orders"


def check_open(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    uses_timer = "--timer" in sys.argv
    disks = [cluster.directory / f"s{index + 1}" for index in range(3 if uses_timer else 1)]
    for disk in disks:
        disk.mkdir()
        run_command("truncate", "--size", "40M", f"{disk}.image")
        run_command("mkfs.ext4", "-q", f"{disk}.image")
        run_command("mount", "-o", "loop", f"{disk}.image", disk)
    frozen_disk = None
    try:
        for tenant, row_count in (("shop", 1000), ("large", 50_000)):
            import_database(
                cluster,
                tenant,
                "CREATE TABLE orders(id INTEGER PRIMARY KEY, details BLOB)",
                f"{generate_series(row_count)} INSERT INTO orders SELECT x, zeroblob(1000) FROM series",
            )
        servers = cluster.start_servers(len(disks))
        cluster.execute_sql("shop", "UPDATE orders SET details = 1 WHERE id = 1")
        owner = cluster.servers[cluster.call_admin("POST", "tenants/shop/checkpoint")["owner"]]
        for server in servers:
            server.process.kill()
        for server in servers:
            server.process.wait()
        cluster.start_servers(len(disks))

        if uses_timer:
            time.sleep(30 if is_control else CLEANUP_INTERVAL - 15)
        run_command("fsfreeze", "--freeze", owner.data_directory)
        frozen_disk = owner.data_directory
        if not (uses_timer or is_control):
            cluster.execute_sql("large", "UPDATE orders SET details = 1 WHERE id = 1")
        time.sleep(30 if uses_timer else 8)

        try:
            rows = Stream(f"{servers[0].url}/t/shop", timeout=REQUEST_TIMEOUT).execute_sql(QUERY, close=True)
        except RequestError as error:
            run_command("fsfreeze", "--unfreeze", frozen_disk)
            frozen_disk = None
            raise BugFound(
                f"expected [(1000,)] within {REQUEST_TIMEOUT} s, got {error}; "
                f"after the disk resumed, got {cluster.execute_sql('shop', QUERY)}"
            ) from error
        return f"read {rows}"
    finally:
        if frozen_disk:
            run_command("fsfreeze", "--unfreeze", frozen_disk)
        cluster.stop_all()
        for disk in disks:
            run_command("umount", disk)


run_case(check_open)
