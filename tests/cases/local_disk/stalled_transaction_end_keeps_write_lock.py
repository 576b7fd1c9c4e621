"""A stall of TMPDIR that begins inside a ROLLBACK keeps the write lock, so the tenant's other writes fail.

Trigger: a transaction has temporary files when their disk is frozen (`fsfreeze`). It then sends ROLLBACK, with
`--commit` COMMIT, or with `--savepoint` ROLLBACK TO. With `--cursor`, the disk is frozen before the last write of a
cursor's file instead. `--control` ends the transaction before the disk is frozen.

Expected: the request releases the write lock within 5 s.
"""

import shutil
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request, wait_until
from support.disk import enter_mount_namespace
from support.processes import run_command
from support.sql import generate_series

CASES = [
    Case(bug=212),
    Case(bug=212, flags="--commit"),
    Case(bug=212, flags="--savepoint"),
    Case(bug=212, flags="--cursor"),
]

STATEMENTS = {"--commit": "COMMIT", "--savepoint": "ROLLBACK TO before_update"}


def start_cursor(cluster: Cluster, disk: Path) -> Future:
    """Return the request of a cursor once that has written its file. Its last query runs until the statement timeout."""
    server = cluster.get_running_server()
    statements = [
        "BEGIN IMMEDIATE",
        "SELECT zeroblob(1500000)",
        f"{generate_series(10**12)} SELECT count(*) FROM series",
        # An open transaction would keep the lock until its idle timeout, on a healthy disk too.
        "COMMIT",
    ]
    body = {"baton": None, "batch": {"steps": [{"stmt": {"sql": sql}} for sql in statements]}}
    request = ThreadPoolExecutor().submit(send_request, "POST", f"{server.url}/t/acme/v3/cursor", body)
    wait_until(lambda: shutil.disk_usage(disk).used > 2_000_000, "the cursor's file")
    return request


def check_write(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    disk = cluster.directory / "temporary"
    disk.mkdir()
    run_command("truncate", "--size", "100M", f"{disk}.image")
    run_command("mkfs.ext4", "-q", f"{disk}.image")
    run_command("mount", "-o", "loop", f"{disk}.image", disk)
    try:
        # The idle timeout must not expire while `fsfreeze` flushes the disk.
        flags = ["--statement-timeout", "4s"] if "--cursor" in sys.argv else ["--transaction-idle-timeout", "60s"]
        cluster.start_server("s1", "--wal-size", "8MiB", *flags, environment={"TMPDIR": str(disk)})
        cluster.call_admin("PUT", "tenants/acme")
        row_count = 1 if "--cursor" in sys.argv else 10000
        insert = f"{generate_series(row_count)} INSERT INTO item SELECT randomblob(500) FROM series"
        cluster.execute_sql("acme", "CREATE TABLE item (body)", insert)
        stream = cluster.open_stream("acme")
        sql = next((sql for flag, sql in STATEMENTS.items() if flag in sys.argv), "ROLLBACK")
        if "--cursor" in sys.argv and not is_control:
            sql, request = "a cursor", start_cursor(cluster, disk)
        else:
            updates = [f"UPDATE {table} SET body = randomblob(500)" for table in ("item", "copy")]
            stream.execute_sql("BEGIN", "CREATE TEMP TABLE copy AS SELECT * FROM item")
            stream.execute_sql("SAVEPOINT before_update", *updates, *[sql] * is_control, close=is_control)
            request = None
        run_command("fsfreeze", "--freeze", disk)
        try:
            request = request or ThreadPoolExecutor().submit(stream.execute_sql, "SELECT 1" if is_control else sql)
            time.sleep(0.5)
            cluster.execute_sql("acme", "INSERT INTO item VALUES (1)")
        except RequestError as error:
            state = "has ended" if request.done() else "is stalled"
            raise BugFound(f"expected a write to commit while {sql} {state}; got {error}") from error
        finally:
            run_command("fsfreeze", "--unfreeze", disk)
        return "the write committed"
    finally:
        cluster.stop_all()
        run_command("umount", disk)


run_case(check_write)
