"""After a disk fails its writes, the owner serves an older page version, and the next commit makes that permanent.

Trigger: the owner's data directory is ext4 on a block device that starts to fail every write, while reads
still work. A client commits an update. Before the server's next sync, the kernel writes the dirty pages back,
which fails, and later reclaims them. The device then holds the old page and the old checksum, which match.

Expected: reads return the acknowledged update, from the bucket if necessary ("Writes to the disk fail or stall").
Actual: the read returns the old value, and a later update of the row is computed from it and reaches the backup.

The script starts the writeback with `sync --file-system` and the reclaim with MADV_PAGEOUT and
POSIX_FADV_DONTNEED, as dirty-page limits and memory pressure do. It never writes to the server's files.
`--control` does the same on a device that keeps working.
"""

import ctypes
import fcntl
import os
import sqlite3
import struct
import subprocess
import time
from pathlib import Path

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.cluster import import_database
from support.disk import enter_mount_namespace
from support.processes import run_command
from support.sql import generate_series

CASES = [Case(bug=3)]


LOOP_CTL_GET_FREE, LOOP_CONFIGURE, LO_FLAGS_AUTOCLEAR = 0x4C82, 0x4C0A, 4
SYS_PROCESS_MADVISE, MADV_PAGEOUT = 440, 21
BALANCE_QUERY = "SELECT balance FROM accounts WHERE id = 5000"


def mount_disk(directory: Path) -> int:
    """Mount ext4 on a loop device at `directory`. Return the memfd behind it; sealing that fails every write."""
    image = os.memfd_create("disk", os.MFD_ALLOW_SEALING)
    os.ftruncate(image, 256 << 20)
    run_command("mkfs.ext4", "-q", "-b", 4096, "-E", "lazy_itable_init=0", f"/proc/{os.getpid()}/fd/{image}")
    with open("/dev/loop-control") as control:
        device_path = f"/dev/loop{fcntl.ioctl(control, LOOP_CTL_GET_FREE)}"
    configuration = bytearray(304)
    struct.pack_into("I", configuration, 0, image)
    struct.pack_into("I", configuration, 60, LO_FLAGS_AUTOCLEAR)
    with open(device_path, "r+b", buffering=0) as device:
        fcntl.ioctl(device, LOOP_CONFIGURE, configuration)
        directory.mkdir()
        run_command("mount", device_path, directory)
    return image


def reclaim_page_cache(process_id: int, tenant_directory: Path) -> None:
    """Drop the clean cached pages of the files in `tenant_directory`, including those that `process_id` maps."""
    process = os.pidfd_open(process_id)
    for line in Path(f"/proc/{process_id}/maps").read_text().splitlines():
        if str(tenant_directory) in line:
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            vector = struct.pack("QQ", start, end - start)
            ctypes.CDLL(None).syscall(SYS_PROCESS_MADVISE, process, vector, ctypes.c_size_t(1), MADV_PAGEOUT, 0)
    os.close(process)
    for path in tenant_directory.iterdir():
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check_stale_page(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    images = {f"s{index}": mount_disk(cluster.directory / f"s{index}") for index in (1, 2, 3)}
    try:
        import_database(
            cluster,
            "bank",
            "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT, details BLOB)",
            f"{generate_series(20_000)} INSERT INTO accounts SELECT x, 100, randomblob(500) FROM series",
        )
        cluster.start_servers(3)
        cluster.execute_sql("bank", "UPDATE accounts SET balance = 0 WHERE id = 1")
        wait_until(lambda: cluster.call_admin("POST", "tenants/bank/checkpoint")["state"] == "complete", "the fill")
        time.sleep(12)
        owner = cluster.servers[cluster.call_admin("GET", "tenants/bank")["owner"]]

        if not is_control:
            fcntl.fcntl(images[owner.node_id], fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE)
        cluster.execute_sql("bank", "UPDATE accounts SET balance = balance + 1000 WHERE id = 5000")
        time.sleep(0.5)
        subprocess.run(["sync", "--file-system", owner.data_directory], capture_output=True, check=False)
        reclaim_page_cache(owner.process.pid, owner.data_directory / "tenants" / "bank")

        # Another client takes the pooled connection that has the page in SQLite's cache.
        cluster.open_stream("bank").execute_sql("BEGIN", "SELECT balance FROM accounts WHERE id = 1")
        balance = cluster.execute_sql("bank", BALANCE_QUERY)[0][0]
        cluster.execute_sql("bank", "UPDATE accounts SET balance = balance + 1 WHERE id = 5000")
        restored_path = cluster.directory / "restored.sqlite"
        cluster.run_cli("restore", "bank", restored_path, *cluster.store_flags)
        restored_balance = sqlite3.connect(restored_path).execute(BALANCE_QUERY).fetchone()[0]
        if (balance, restored_balance) != (1100, 1101):
            raise BugFound(f"expected to read 1100 and then restore 1101, got {balance} and {restored_balance}")
        return f"read {balance}, restored {restored_balance}"
    finally:
        cluster.stop_all()
        for node_id in images:
            run_command("umount", cluster.directory / node_id)


run_case(check_stale_page)
