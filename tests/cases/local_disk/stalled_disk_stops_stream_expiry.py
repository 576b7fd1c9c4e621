"""On a stalled disk, a long reader stops the expiry of a tenant's streams, so an abandoned transaction blocks all writes.

Trigger: TMPDIR is on the data disk, as in deploy/. A read transaction outlasts commits of over half of --page-memory,
so its pages are copied to TMPDIR. The disk is frozen (`fsfreeze`) while commits replace further pages. The reader's
client goes away, and later so does one that has sent BEGIN IMMEDIATE.

Expected: "Writes to the disk fail or stall: reads and commits go on", and an idle transaction expires after 5 s.

`--control` leaves out the reader, on the same frozen file system. `--single` starts one server instead of three.
"""

import contextlib
import sys
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, Stream, run_case
from support.disk import enter_mount_namespace
from support.processes import run_command
from support.sql import generate_series

CASES = [Case(bug=200)]


def check_expiry(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    disks = [cluster.directory / f"s{index}" for index in ((1,) if "--single" in sys.argv else (1, 2, 3))]
    for disk in disks:
        disk.mkdir()
        run_command("truncate", "--size", "700M", f"{disk}.image")
        run_command("mkfs.ext4", "-q", f"{disk}.image")
        run_command("mount", "-o", "loop", f"{disk}.image", disk)
    frozen_disk = None
    try:
        for disk in disks:
            flags = ["--page-memory", "256MiB", "--wal-size", "8MiB"]
            cluster.start_server(disk.name, *flags, environment={"TMPDIR": str(disk)})
        cluster.call_admin("PUT", "tenants/acme")
        for table in ("first", "second"):
            insert = f"{generate_series(20000)} INSERT INTO {table} SELECT 1000, zeroblob(1800) FROM series"
            cluster.execute_sql("acme", f"CREATE TABLE {table} (value, padding)", insert)
        owner = cluster.servers[cluster.call_admin("POST", "tenants/acme/checkpoint")["owner"]]
        stopped = threading.Event()

        def keep_reader_open(reader: Stream) -> None:
            with contextlib.suppress(RequestError):
                while not stopped.wait(0.5):
                    reader.execute_sql("SELECT 1")

        def update_table(table: str, update_count: int) -> None:
            for _ in range(update_count):
                cluster.execute_sql("acme", f"UPDATE {table} SET value = value + 1")
                time.sleep(0.3)

        if not is_control:
            reader = cluster.open_stream("acme")
            reader.execute_sql("BEGIN", "SELECT count(*) FROM first")
            threading.Thread(target=keep_reader_open, args=[reader], daemon=True).start()
        update_table("first", 4)
        update_table("second", 1)
        stopped.set()
        time.sleep(2)
        run_command("fsfreeze", "--freeze", owner.data_directory)
        frozen_disk = owner.data_directory
        update_table("second", 5)

        cluster.open_stream("acme").execute_sql("BEGIN IMMEDIATE")
        started_at, errors = time.monotonic(), []
        while time.monotonic() - started_at < 40:
            try:
                cluster.execute_sql("acme", "INSERT INTO first VALUES (1, 1)")
                return f"a write succeeded {time.monotonic() - started_at:.1f} s after the abandoned BEGIN IMMEDIATE"
            except RequestError as error:
                errors.append(str(error))
        run_command("fsfreeze", "--unfreeze", frozen_disk)
        frozen_disk = None
        cluster.execute_sql("acme", "INSERT INTO first VALUES (1, 1)")
        raise BugFound(
            f"expected the idle transaction to expire after 5 s; all {len(errors)} writes in 40 s failed with "
            f"{set(errors)}, and one succeeded after the disk resumed"
        )
    finally:
        if frozen_disk:
            run_command("fsfreeze", "--unfreeze", frozen_disk)
        cluster.stop_all()
        for disk in disks:
            run_command("umount", disk)


run_case(check_expiry)
