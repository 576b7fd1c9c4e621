"""A write that waits for a stalled TMPDIR keeps the write lock, so the tenant's other writes fail.

Trigger: TMPDIR is on the data disk, as in deploy/. The disk is frozen (`fsfreeze`), and one client sends a CREATE INDEX
whose sort exceeds SQLite's cache, or with `--vacuum` a VACUUM. With `--repeated`, three clients send it.

Expected: "Writes to the disk fail or stall: reads and commits go on". The stalled write is applied only if it succeeds.

`--control` leaves out that statement, on the same frozen file system.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.disk import enter_mount_namespace
from support.processes import run_command
from support.sql import generate_series

CASES = [Case(bug=212), Case(bug=212, flags="--vacuum"), Case(bug=212, flags="--repeated")]

RESOURCES = Resources(seconds=50)


def check_writes(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    disk = cluster.directory / "s1"
    disk.mkdir()
    run_command("truncate", "--size", "700M", f"{disk}.image")
    run_command("mkfs.ext4", "-q", f"{disk}.image")
    run_command("mount", "-o", "loop", f"{disk}.image", disk)
    try:
        cluster.start_server("s1", "--wal-size", "8MiB", environment={"TMPDIR": str(disk)})
        cluster.call_admin("PUT", "tenants/acme")
        insert = f"{generate_series(20000)} INSERT INTO item SELECT randomblob(500) FROM series"
        cluster.execute_sql("acme", "CREATE TABLE item (body)", insert)
        cluster.call_admin("POST", "tenants/acme/checkpoint")
        schema_version = cluster.execute_sql("acme", "PRAGMA schema_version")
        sql = "VACUUM" if "--vacuum" in sys.argv else "CREATE INDEX by_body ON item (body)"
        errors, latencies = [], []
        run_command("fsfreeze", "--freeze", disk)
        try:
            stalled = [
                ThreadPoolExecutor().submit(cluster.execute_sql, "acme", "SELECT 1" if is_control else sql)
                for _ in range(3 if "--repeated" in sys.argv else 1)
            ]
            deadline = time.monotonic() + 45
            while (started_at := time.monotonic()) < deadline:
                try:
                    cluster.execute_sql("acme", "INSERT INTO item VALUES (1)")
                    latencies.append(time.monotonic() - started_at)
                except RequestError as error:
                    errors.append(str(error))
                time.sleep(0.2)
        finally:
            run_command("fsfreeze", "--unfreeze", disk)
        stalled_error = stalled[0].exception() if all(future.exception() for future in stalled) else None
        if errors:
            raise BugFound(f"expected commits to go on; {len(latencies)} did, and {len(errors)} failed: {set(errors)}")
        is_applied = cluster.execute_sql("acme", "PRAGMA schema_version") != schema_version
        state = cluster.execute_sql("acme", "SELECT (SELECT count(*) FROM item), * FROM pragma_integrity_check")
        if is_applied != (not is_control and not stalled_error) or state != [(20000 + len(latencies), "ok")]:
            raise BugFound(f"after {len(latencies)} commits: {state=}, {is_applied=}, {stalled_error=}")
        return f"{len(latencies)} commits, the slowest in {max(latencies):.1f} s; {stalled_error=}"
    finally:
        cluster.stop_all()
        run_command("umount", disk)


run_case(check_writes)
