"""A failed writeback in a server's `TMPDIR` makes SQL commit or return zeroed bytes, with a success response.

Trigger: `TMPDIR` is on a thin-provisioned device whose pool is full, so `write` succeeds and the writeback fails.
The cached pages of the temporary file are reclaimed before they are read back. The data directory is healthy.
One flag selects the operation: `--vacuum` (the default), `--create-index`, `--alter-column`, `--order-by`,
`--cursor` or `--dump`. For `--alter-column` only the sort that rebuilds the index is reclaimed: a reclaimed temporary
table fails the statement with SQLITE_CORRUPT.

Expected (B15, B16, L2): the operation fails and changes nothing, or its result is correct.
`--control` leaves free space in the pool.
"""

import http.client
import json
import sqlite3
import sys

from harness import BugFound, Case, Cluster, RequestError, Resources, Server, run_case
from support.cluster import import_database
from support.disk import count_zeroed_pages, mount_thin_disk, reclaim_page_cache
from support.sql import generate_series

CASES = [
    Case(bug=2),
    Case(bug=2, flags="--alter-column"),
    Case(bug=2, flags="--create-index"),
    Case(bug=2, flags="--cursor"),
    Case(bug=2, flags="--dump"),
    Case(bug=2, flags="--order-by"),
]

RESOURCES = Resources(cores=2)

ROW_COUNT = 100_000
STATEMENTS = {
    "--vacuum": "VACUUM",
    "--create-index": "CREATE INDEX orders_by_details ON orders(details)",
    "--alter-column": "ALTER TABLE orders ALTER COLUMN customer TO customer TEXT NOT NULL",
    "--order-by": "SELECT id FROM orders ORDER BY details",
}
OPERATION = next((flag for flag in sys.argv if flag in [*STATEMENTS, "--cursor", "--dump"]), "--vacuum")


def download_result(server: Server) -> str:
    connection = http.client.HTTPConnection(server.host, 8080, timeout=60)
    if OPERATION == "--dump":
        connection.request("GET", "/t/shop/dump")
    else:
        batch = {"steps": [{"stmt": {"sql": "SELECT id, details FROM orders"}}]}
        connection.request("POST", "/t/shop/v3/cursor", json.dumps({"baton": None, "batch": batch}))
    response = connection.getresponse()
    try:
        body = response.read()
    except http.client.HTTPException as error:
        return f"the download failed: {error!r:.100}"
    if response.status != 200:
        return f"status {response.status}: {body[:200]!r}"
    row_count = body.count(b"INSERT INTO" if OPERATION == "--dump" else b'"type":"row"')
    summary = (
        f"status 200 and a complete body of {len(body)} bytes, {body.count(0)} of them zero, with {row_count} rows"
    )
    if row_count != ROW_COUNT or body.count(0) > 0:
        raise BugFound(
            f"expected an error or {ROW_COUNT} rows from {OPERATION}, got {summary}; it ends with {body[-30:]!r}"
        )
    return summary


def check_operation(cluster: Cluster, is_control: bool) -> str:
    with mount_thin_disk(cluster) as disk:
        cluster.start_store("--no-fsync", "--first-byte-ms", "2-5")
        import_database(
            cluster,
            "shop",
            "CREATE TABLE orders(id INTEGER PRIMARY KEY, customer INT, details TEXT)",
            f"{generate_series(ROW_COUNT)} INSERT INTO orders SELECT x, x, hex(randomblob(300)) FROM series",
            *[STATEMENTS["--create-index"]] * (OPERATION == "--alter-column"),
        )
        server = cluster.start_server("s1", environment=disk.environment)
        cluster.execute_sql("shop", "SELECT count(details) FROM orders")
        if not is_control:
            disk.exhaust_pool()
        with reclaim_page_cache(
            server.process.pid, disk.directory, keeps_temporary_tables=OPERATION == "--alter-column"
        ):
            if OPERATION not in STATEMENTS:
                return download_result(server)
            try:
                result = cluster.execute_sql("shop", STATEMENTS[OPERATION])
            except RequestError as error:
                result = error
        if isinstance(result, RequestError) and result.code == "TRANSPORT":
            raise BugFound(
                f"expected a response to {STATEMENTS[OPERATION]}; the server exited with {server.process.wait(30)}"
            )
        if OPERATION == "--order-by":
            if isinstance(result, RequestError):
                return f"the query failed with {result}"
            summary = f"{len(result)} rows, {len(set(result))} of them distinct"
            if len(set(result)) != ROW_COUNT:
                raise BugFound(f"expected an error or {ROW_COUNT} rows from {STATEMENTS[OPERATION]}, got {summary}")
            return summary

        try:
            rows = cluster.execute_sql("shop", "SELECT count(*) FROM orders WHERE details >= ''")
        except RequestError as error:
            rows = error
        restored_path = cluster.directory / "restored.sqlite"
        cluster.run_cli("restore", "shop", restored_path, *cluster.store_flags)
        try:
            integrity = sqlite3.connect(restored_path).execute("PRAGMA integrity_check(1)").fetchall()
        except sqlite3.DatabaseError as error:
            integrity = error
        summary = (
            f"{STATEMENTS[OPERATION]} returned {result or 'success'}; count(*) is then {rows}; the restored backup has "
            f"{count_zeroed_pages(restored_path)} zeroed pages, and integrity_check gives {integrity}; verify exits with "
            f"{cluster.run_cli('verify', 'shop', *cluster.store_flags, check=False).returncode}"
        )
        if rows != [(ROW_COUNT,)] or integrity != [("ok",)]:
            raise BugFound(f"expected {ROW_COUNT} rows and an intact database; {summary}")
        return summary


run_case(check_operation)
