"""A failed writeback in `TMPDIR` makes an operation upload zeroed pages with valid checksums, and report success.

Trigger: `TMPDIR` is on a thin-provisioned device whose pool is full, so `write` succeeds and the writeback fails.
The cached pages of the temporary image are reclaimed before the encoder reads them. One flag selects the operation:
`--restore-in-place` (the default), `--undelete`, `--fork`, `--bucket-copy` (`pagefill copy`), `--import-copy`,
`--import-cutover` or `--import-follow`, which needs `LITESTREAM_BINARY`. For `--import-copy` and `--import-follow` the
reclaim starts after the import's `quick_check`.

Expected (B16, F1, U3, U12, U18, R12, M1): the operation fails, or its result has all rows.
`--control` leaves free space in the pool.
"""

import sqlite3
import sys
import time

from harness import BINARY, BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.backup import COPY_BUCKET, SOURCE_BUCKET
from support.disk import ThinDisk, count_zeroed_pages, mount_thin_disk, reclaim_page_cache
from support.migration import open_database, run_cutover, start_litestream, sync_litestream
from support.sql import generate_series
from support.store import build_store_flags, list_keys

CASES = [
    Case(bug=2),
    Case(bug=2, flags="--bucket-copy"),
    Case(bug=2, flags="--fork"),
    Case(bug=2, flags="--import-copy"),
    Case(bug=2, flags="--import-cutover"),
    Case(bug=2, flags="--import-follow"),
    Case(bug=2, flags="--undelete"),
]

OPERATIONS = [
    "--restore-in-place", "--undelete", "--fork", "--bucket-copy", "--import-copy", "--import-cutover", "--import-follow",
]  # fmt: skip
OPERATION = next((flag for flag in sys.argv if flag in OPERATIONS), OPERATIONS[0])
COMMIT_COUNT, ROWS_PER_COMMIT = 9, 3500
ROW_COUNT = COMMIT_COUNT * ROWS_PER_COMMIT
CREATE_SQL = "CREATE TABLE orders(id INTEGER PRIMARY KEY, details TEXT)"
INSERT_SQL = f"{generate_series(ROWS_PER_COMMIT)} INSERT INTO orders(details) SELECT printf('%.1000c', 'x') FROM series"


def insert_and_cut_over(cluster: Cluster, disk: ThinDisk) -> None:
    """Exhaust the pool and insert the last rows while the import follows, and then cut over."""
    source_path = cluster.directory / "shop.db"
    if "--control" not in sys.argv:
        disk.exhaust_pool()
    open_database(source_path).execute(INSERT_SQL).connection.close()
    sync_litestream(cluster, source_path)
    time.sleep(1)
    run_cutover(cluster, source_path)
    sync_litestream(cluster, source_path)


def run_operation_process(cluster: Cluster, disk: ThinDisk, *arguments: object) -> str | None:
    """Return the error output of the command, or None if it exits with 0."""
    process = cluster.start_process("operation", [BINARY, *arguments, *cluster.store_flags], disk.environment)
    if OPERATION == "--import-copy":
        wait_until(lambda: list_keys(SOURCE_BUCKET, "/shop/manifest"), "the reservation of the name")
    if OPERATION == "--import-cutover":
        wait_until(lambda: list(disk.directory.glob("*/mirror.db")), "the mirror")
    if OPERATION == "--import-follow":
        wait_until(lambda: "Following" in (cluster.directory / "operation.log").read_text(), "the first upload")
    with reclaim_page_cache(process.pid, disk.directory):
        if OPERATION == "--import-follow":
            insert_and_cut_over(cluster, disk)
        status = process.wait(90)
    return (cluster.directory / "operation.log").read_text()[-300:] if status != 0 else None


def run_import(cluster: Cluster, disk: ThinDisk, is_control: bool) -> str | None:
    source_path = cluster.directory / "shop.db"
    connection = sqlite3.connect(source_path, isolation_level=None)
    connection.execute(f"PRAGMA journal_mode = {'DELETE' if OPERATION == '--import-copy' else 'WAL'}")
    for statement in [CREATE_SQL, *[INSERT_SQL] * (COMMIT_COUNT - (OPERATION == "--import-follow"))]:
        connection.execute(statement)
    connection.close()
    arguments = [source_path, OPERATION.replace("import-", "")]
    if OPERATION == "--import-follow":
        arguments[0] = cluster.directory / "replica"
        start_litestream(cluster, {source_path: {"path": str(arguments[0])}})
        sync_litestream(cluster, source_path)
    # The delay stands for the time that the upload of a large file takes.
    cluster.set_store_faults({"kind": "slow", "method": "PUT", "key_contains": "/manifest", "delay_ms": 1000})
    if not is_control and OPERATION != "--import-follow":
        disk.exhaust_pool()
    return run_operation_process(cluster, disk, "import", "shop", *arguments)


def run_restore(cluster: Cluster, disk: ThinDisk, is_control: bool) -> str | None:
    server = cluster.start_server("s1", environment=disk.environment)
    cluster.call_admin("PUT", "tenants/shop")
    for statement in [CREATE_SQL, *[INSERT_SQL] * COMMIT_COUNT]:
        cluster.execute_sql("shop", statement)
    txid = cluster.call_admin("GET", "tenants/shop")["txid"]
    if OPERATION == "--restore-in-place":
        cluster.execute_sql("shop", "DELETE FROM orders WHERE id = 1")
    if OPERATION == "--undelete":
        cluster.call_admin("DELETE", "tenants/shop")
    if not is_control:
        disk.exhaust_pool()
    if OPERATION in ("--fork", "--bucket-copy"):
        # The owner would compact the log tail, which is what these commands merge in `TMPDIR`.
        server.stop_process()
    if OPERATION == "--fork":
        return run_operation_process(cluster, disk, "fork", "shop", "branch")
    if OPERATION == "--bucket-copy":
        return run_operation_process(cluster, disk, "copy", "--to", f"s3://{COPY_BUCKET}")
    with reclaim_page_cache(server.process.pid, disk.directory):
        try:
            path, body = ("undelete", None) if OPERATION == "--undelete" else ("restore", {"txid": txid})
            cluster.call_admin("POST", f"tenants/shop/{path}", body)
        except RequestError as error:
            return str(error)
    return None


def check_operation(cluster: Cluster, is_control: bool) -> str:
    with mount_thin_disk(cluster) as disk:
        cluster.start_store("--no-fsync")
        error = (run_import if OPERATION.startswith("--import") else run_restore)(cluster, disk, is_control)
        cluster.set_store_faults()
        if error:
            assert not is_control, error
            return f"{OPERATION} failed: {error}"
        tenant = "branch" if OPERATION == "--fork" else "shop"
        flags = build_store_flags(COPY_BUCKET if OPERATION == "--bucket-copy" else SOURCE_BUCKET)
        restored_path = cluster.directory / "restored.sqlite"
        cluster.run_cli("restore", tenant, restored_path, *flags)
        try:
            rows = sqlite3.connect(restored_path).execute("SELECT count(details) FROM orders").fetchall()
        except sqlite3.DatabaseError as database_error:
            rows = database_error
        summary = (
            f"{OPERATION} succeeded; its result has {count_zeroed_pages(restored_path)} zeroed pages of "
            f"{restored_path.stat().st_size // 4096}, count(details) gives {rows}, and verify exits with "
            f"{cluster.run_cli('verify', tenant, *flags, check=False).returncode}"
        )
        if OPERATION in ("--import-cutover", "--import-follow"):
            try:
                sqlite3.connect(cluster.directory / "shop.db").execute("DELETE FROM orders WHERE id = 1")
            except sqlite3.DatabaseError as database_error:
                summary += f"; a write to the source gives: {database_error}"
        if rows != [(ROW_COUNT,)]:
            raise BugFound(f"expected an error or {ROW_COUNT} rows; {summary}")
        return summary


run_case(check_operation)
