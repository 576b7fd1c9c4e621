"""When the owner's disk stalls its writes, one commit that grows the database blocks all reads and writes.

Trigger: the owner's data file system is frozen (`fsfreeze`, as for a volume snapshot), which stalls every write
while reads work. A client then inserts 5 MB, which takes the database past a multiple of 1,024 pages.

Expected: "If disk writes fail or stall, reads and commits go on from the bucket".
Actual: every later request of the tenant hangs or fails, and no other server takes over.

`--control` updates 5 MB of existing rows instead, on the same frozen file system.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, Stream, run_case, send_request, wait_until
from support.cluster import import_database
from support.disk import enter_mount_namespace
from support.processes import run_command
from support.sql import generate_series

CASES = [Case(bug=66)]

RESOURCES = Resources(seconds=80)

OBSERVATION_SECONDS = 60
REQUEST_TIMEOUT = 10


def check_stall(cluster: Cluster, is_control: bool) -> str:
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
            "CREATE TABLE orders(id INTEGER PRIMARY KEY, details BLOB)",
            f"{generate_series(20_000)} INSERT INTO orders SELECT x, randomblob(1000) FROM series",
        )
        cluster.start_servers(3)
        cluster.execute_sql("shop", "UPDATE orders SET details = randomblob(1000) WHERE id = 1")
        wait_until(lambda: cluster.call_admin("POST", "tenants/shop/checkpoint")["state"] == "complete", "the fill")
        time.sleep(12)
        owner = cluster.wait_for_group("shop")[0]

        run_command("fsfreeze", "--freeze", owner.data_directory)
        frozen_disk = owner.data_directory
        insert = f"{generate_series(5000)} INSERT INTO orders(details) SELECT randomblob(1000) FROM series"
        cluster.execute_sql(
            "shop", "UPDATE orders SET details = randomblob(1000) WHERE id <= 5000" if is_control else insert
        )
        time.sleep(1)

        errors, success_count, row_id = [], 0, 6000
        started_at = time.monotonic()
        while time.monotonic() - started_at < OBSERVATION_SECONDS:
            for server in cluster.servers.values():
                row_id += 20
                for sql in (f"SELECT id FROM orders WHERE id = {row_id}", f"DELETE FROM orders WHERE id = {row_id}"):
                    try:
                        Stream(f"{server.url}/t/shop", timeout=REQUEST_TIMEOUT).execute_sql(sql, close=True)
                        success_count += 1
                    except RequestError as error:
                        errors.append(f"{sql.split()[0]} via {server.node_id}: {error}")
            time.sleep(0.5)
        elapsed = time.monotonic() - started_at
        health_status = send_request("GET", f"{owner.url}/health", timeout=REQUEST_TIMEOUT)[0]
        if errors:
            raise BugFound(
                f"in {elapsed:.0f} s, {len(errors)} requests failed and {success_count} succeeded, "
                f"with /health {health_status} on the owner: {errors[-2:]}"
            )
        return f"{success_count} requests succeeded"
    finally:
        if frozen_disk:
            run_command("fsfreeze", "--unfreeze", frozen_disk)
        cluster.stop_all()
        for disk in disks:
            run_command("umount", disk)


run_case(check_stall)
