"""A disk that fails writes during a snapshot makes the owner publish a snapshot with zeroed pages.

Trigger: the data directory is on a thin-provisioned device, whose pool runs out of space. `write` still
succeeds, and the kernel's later writeback fails. The owner then writes a snapshot. Its scratch file is written
back and reclaimed before the encoder reads it, as any scratch file that exceeds the free memory is.

Expected: the merge fails or is correct, and the backup stays intact ("Nothing with a hole is uploaded").
Actual: the snapshot is published with zeroed pages and valid checksums. `pagefill verify` passes,
`pagefill restore` writes a corrupt file, and after a failover the tenant returns SQLITE_CORRUPT or SQLITE_NOTADB.

POSIX_FADV_DONTNEED stands for memory pressure. The script never writes to the server's files.
`--btrfs` uses btrfs with default options, and needs `mkfs.btrfs`. The default is ext4 with `dioread_lock`, as on
Linux 7.3 default ext4 returns EIO for the lost blocks, which fails the merge.
`--control` does the same with free space in the pool.
"""

import os
import sys
import threading
import time
from pathlib import Path

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.cluster import import_database
from support.disk import enter_mount_namespace, fill_file_system
from support.processes import run_command
from support.sql import generate_series

CASES = [
    Case(bug=2),
    Case(bug=2, flags="--btrfs"),
]

ROW_COUNT = 120_000
PAGE_SIZE = 4096
DISK_SIZE = "700M"


def mount_thin_disk(pool: Path, directory: Path) -> None:
    """Mount a file system at `directory`, on a sparse image in the tmpfs `pool`. Only its metadata is allocated."""
    pool.mkdir()
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", pool)
    run_command("truncate", "--size", DISK_SIZE, pool / "image")
    is_btrfs = "--btrfs" in sys.argv
    run_command(
        *(["mkfs.btrfs"] if is_btrfs else ["mkfs.ext4", "-b", 4096, "-E", "lazy_itable_init=0"]), "-q", pool / "image"
    )
    run_command("fallocate", "--length", DISK_SIZE, pool / "image")
    run_command("mount", "-o", "loop" if is_btrfs else "loop,dioread_lock", pool / "image", directory)
    run_command("fstrim", directory)


def reclaim_page_cache(process_id: int, directory: Path, is_done: threading.Event) -> None:
    """Keep writing back and dropping the cached pages of the files that `process_id` has open in `directory`."""
    while not is_done.wait(0.005):
        for link in Path(f"/proc/{process_id}/fd").iterdir():
            try:
                if os.readlink(link).startswith(f"{directory}/") and link.is_file():
                    with open(link, "rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except OSError:
                pass


def count_zeroed_pages(path: Path) -> int:
    with open(path, "rb") as file:
        return sum(page == bytes(PAGE_SIZE) for page in iter(lambda: file.read(PAGE_SIZE), b""))


def check_snapshot(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    node_ids = ["s1", "s2", "s3"]
    for node_id in node_ids:
        mount_thin_disk(cluster.directory / f"{node_id}-pool", cluster.directory / node_id)
    try:
        import_database(
            cluster,
            "shop",
            "CREATE TABLE orders(id INTEGER PRIMARY KEY, details BLOB)",
            f"{generate_series(ROW_COUNT)} INSERT INTO orders SELECT x, randomblob(1000) FROM series",
        )
        cluster.start_servers(3)
        cluster.execute_sql("shop", "UPDATE orders SET details = randomblob(1000) WHERE id = 1")
        wait_until(lambda: cluster.call_admin("POST", "tenants/shop/checkpoint")["state"] == "complete", "the fill")
        time.sleep(7)
        owner = cluster.servers[cluster.call_admin("GET", "tenants/shop")["owner"]]

        if not is_control:
            fill_file_system(cluster.directory / f"{owner.node_id}-pool" / "other_volumes")
        is_done = threading.Event()
        reclaim = threading.Thread(target=reclaim_page_cache, args=(owner.process.pid, owner.data_directory, is_done))
        reclaim.start()
        try:
            print("snapshot: layer_count =", cluster.call_admin("POST", "tenants/shop/snapshot")["layer_count"])
        except RequestError as error:
            print("snapshot:", error)
        is_done.set()
        reclaim.join()

        print("verify: exit status", cluster.run_cli("verify", "shop", *cluster.store_flags, check=False).returncode)
        restored_path = cluster.directory / "restored.sqlite"
        cluster.run_cli("restore", "shop", restored_path, *cluster.store_flags)
        zeroed_count = count_zeroed_pages(restored_path)
        owner.stop_process()
        try:
            result = cluster.execute_sql("shop", "SELECT count(details) FROM orders")
        except RequestError as error:
            result = error
        if zeroed_count > 0 or result != [(ROW_COUNT,)]:
            raise BugFound(
                f"expected no zeroed page and {ROW_COUNT} rows, got {zeroed_count} zeroed pages of "
                f"{restored_path.stat().st_size // PAGE_SIZE} in the restore, and after a failover: {result}"
            )
        return f"no zeroed page, and {ROW_COUNT} rows after a failover"
    finally:
        cluster.stop_all()
        for node_id in node_ids:
            run_command("umount", cluster.directory / node_id)
            run_command("umount", "--lazy", cluster.directory / f"{node_id}-pool")


run_case(check_snapshot)
