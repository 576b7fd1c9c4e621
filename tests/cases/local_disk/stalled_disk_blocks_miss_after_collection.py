"""A miss hangs for as long as the data disk stalls its writes, if its layer was merged and collected meanwhile.

Trigger: the standby's data file system is frozen (`fsfreeze`: writes stall, reads work). The owner merges
its change files and collects the old ones, and is then killed, so the standby takes over. The script calls
`compact` and `gc` in place of waiting for them. The retention is the default.

Expected: "Writes to the disk fail or stall: reads and commits go on from the bucket".

`--control` leaves `gc` out, on the same frozen file system.
"""

import signal
import time

from harness import BugFound, Case, Cluster, RequestError, Stream, run_case
from support.cluster import import_database
from support.disk import enter_mount_namespace
from support.processes import run_command
from support.sql import generate_series

CASES = [Case(bug=186)]

REQUEST_TIMEOUT = 45


def check_miss(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    disks = [cluster.directory / f"s{index}" for index in (1, 2, 3)]
    for disk in disks:
        disk.mkdir()
        run_command("truncate", "--size", "500M", f"{disk}.image")
        run_command("mkfs.ext4", "-q", f"{disk}.image")
        run_command("mount", "-o", "loop", f"{disk}.image", disk)
    frozen_disk = None
    try:
        import_database(
            cluster,
            "shop",
            "CREATE TABLE orders(id INTEGER PRIMARY KEY, version INT, details BLOB)",
            f"{generate_series(20_000)} INSERT INTO orders SELECT x, 0, randomblob(1000) FROM series",
        )
        # A change file whose pages are not in the later standby's working set.
        first_server = cluster.start_server("s1")
        cluster.execute_sql("shop", "UPDATE orders SET version = 1 WHERE id <= 1500")
        cluster.call_admin("POST", "tenants/shop/compact")
        first_server.stop_process(signal.SIGTERM)
        cluster.start_servers(3)
        cluster.execute_sql("shop", "UPDATE orders SET version = 1 WHERE id = 20000")
        owner, standby, _ = cluster.wait_for_group("shop")
        time.sleep(5)

        run_command("fsfreeze", "--freeze", standby.data_directory)
        frozen_disk = standby.data_directory
        cluster.execute_sql("shop", "UPDATE orders SET version = 2 WHERE id = 20000")
        time.sleep(1)
        cluster.call_admin("POST", "tenants/shop/compact")
        if not is_control:
            cluster.call_admin("POST", "tenants/shop/gc")
        owner.stop_process()
        cluster.execute_sql("shop", "UPDATE orders SET version = 3 WHERE id = 20000", via=standby)

        query = "SELECT version FROM orders WHERE id = 700"
        try:
            rows = Stream(f"{standby.url}/t/shop", timeout=REQUEST_TIMEOUT).execute_sql(query, close=True)
        except RequestError as error:
            owner_id = cluster.call_admin("GET", "tenants/shop")["owner"]
            run_command("fsfreeze", "--unfreeze", frozen_disk)
            frozen_disk = None
            raise BugFound(
                f"expected [(1,)] within {REQUEST_TIMEOUT} s, got {error} from owner {owner_id}; "
                f"after the disk resumed, got {cluster.execute_sql('shop', query)}"
            ) from error
        assert rows == [(1,)], rows
        return f"read {rows}"
    finally:
        if frozen_disk:
            run_command("fsfreeze", "--unfreeze", frozen_disk)
        cluster.stop_all()
        for disk in disks:
            run_command("umount", disk)


run_case(check_miss)
