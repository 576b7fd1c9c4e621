"""A full btrfs data disk kills the server with SIGBUS.

Trigger: the data directory is on btrfs, which supports sparse files and `fallocate`. Another program fills the
disk while a client commits a few rows a second.

Expected: the server stays up, and reads and commits go on from the bucket ("Writes to the disk fail or stall").
Actual: a store to the mapped checksum file needs a new copy-on-write extent, and the process gets SIGBUS.

Needs `mkfs.btrfs`. `--control` leaves the disk with free space. `--ext4` uses ext4.
"""

import signal
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.cluster import import_database
from support.disk import enter_mount_namespace, fill_file_system
from support.processes import run_command
from support.sql import generate_series

CASES = [Case(bug=67)]

RESOURCES = Resources(seconds=50)

OBSERVATION_SECONDS = 40


def check_full_disk(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    image_path, disk = cluster.directory / "disk.image", cluster.directory / "s1"
    run_command("truncate", "--size", "400M", image_path)
    run_command("mkfs.ext4" if "--ext4" in sys.argv else "mkfs.btrfs", "-q", image_path)
    disk.mkdir()
    run_command("mount", "-o", "loop", image_path, disk)
    try:
        import_database(
            cluster,
            "shop",
            "CREATE TABLE orders(id INTEGER PRIMARY KEY, revision INT, details BLOB)",
            f"{generate_series(20_000)} INSERT INTO orders SELECT x, 0, randomblob(1000) FROM series",
        )
        (server,) = cluster.start_servers(1)
        cluster.execute_sql("shop", "UPDATE orders SET revision = 1 WHERE id = 1")
        wait_until(lambda: cluster.call_admin("POST", "tenants/shop/checkpoint")["state"] == "complete", "the fill")

        started_at, row_id = time.monotonic(), 1
        while (elapsed := time.monotonic() - started_at) < OBSERVATION_SECONDS and server.is_running():
            if not is_control:
                fill_file_system(disk / "other_data")
            row_id = row_id * 7919 % 20_000
            try:
                cluster.execute_sql("shop", f"UPDATE orders SET revision = revision + 1 WHERE id = {row_id}")
            except RequestError as error:
                print(error)
            time.sleep(0.2)
        if not server.is_running():
            status = server.process.returncode
            cause = signal.Signals(-status).name if status < 0 else f"status {status}"
            raise BugFound(f"expected the server to stay up, but it ended with {cause} after {elapsed:.1f} s")
        return f"the server stayed up for {OBSERVATION_SECONDS} s"
    finally:
        cluster.stop_all()
        run_command("umount", disk)


run_case(check_full_disk)
