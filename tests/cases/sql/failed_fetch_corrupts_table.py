"""A DROP COLUMN that fails on a missing page changes the table anyway, and its retry destroys a second column.

The tenant has holes, and its `sqlite_stat4` exceeds the 256 boot pages. The store refuses page reads for a moment.
With `--other-write`, an INSERT into another table commits the failed statement's rows in place of the retry.
With `--unavailable`, the store answers 503 in place of 403, and an earlier query of the pipeline waits for a page.
`--inline` uses the default mechanisms; otherwise inline runs are disabled. `--control` has no store fault.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import build_insert, generate_series, run_pipeline, try_sql

CASES = [
    Case(bug=288, expected_failure="."),
    Case(bug=288, flags="--other-write", expected_failure="."),
    Case(bug=288, flags="--unavailable", expected_failure="."),
    Case(bug=288, flags="--inline", expected_failure="."),
]
RESOURCES = Resources(seconds=90, cores=1)

TABLE_COUNT = 250
QUERY_SQL = "SELECT id, email, balance FROM users"
COLD_SQL = "SELECT length(hex(body)) FROM documents WHERE rowid = 150"
DROP_SQL = "ALTER TABLE users DROP COLUMN fax"
EXPECTED_ROWS = [(key, f"user{key}", 100 * key) for key in (1, 2)]


def create_analyzed_tenant(cluster: Cluster) -> None:
    statements = [
        "CREATE TABLE users(id INTEGER PRIMARY KEY, fax, email, balance)",
        f"{generate_series(2)} INSERT INTO users SELECT x, 'fax', 'user' || x, 100 * x FROM series",
        "CREATE TABLE visits(id)",
        "CREATE TABLE documents(body)",
        build_insert(30),
    ]
    for index in range(TABLE_COUNT):
        statements += [
            f"CREATE TABLE t{index}(a UNIQUE, b UNIQUE)",
            f"{generate_series(30)} INSERT INTO t{index} SELECT hex(randomblob(40)), hex(randomblob(40)) FROM series",
        ]
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "BEGIN", *statements, "ANALYZE", "COMMIT")
    cluster.call_admin("POST", "tenants/app/snapshot")


def check_rows(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "0-1", "--no-fsync")
    # The slow fill stands for a large tenant.
    flags = [*SMALL_SERVER_FLAGS, "--fill-mb-per-s", "0.001"]
    flags += [] if "--inline" in sys.argv else ["--disable", "inline"]
    [server] = cluster.start_servers(1, *flags)
    create_analyzed_tenant(cluster)
    server.stop_process(wipe_disk=True)
    cluster.start_server("s1", *flags)
    cluster.call_admin("POST", "tenants/app/fill/pause")

    is_unavailable = "--unavailable" in sys.argv
    if not is_control:
        fault_kind = "unavailable" if is_unavailable else "access_denied"
        cluster.set_store_faults({"kind": fault_kind, "method": "GET", "key_contains": "layers/"})
    try_sql(cluster, "app", QUERY_SQL)
    statements = [COLD_SQL, QUERY_SQL, DROP_SQL] if is_unavailable else [DROP_SQL]
    try:
        outcome = run_pipeline(cluster.open_stream("app"), *statements, close=True)[-1] or "success"
    except RequestError as error:
        outcome = error.code
    cluster.set_store_faults()
    rows_after_failure = wait_until(lambda: cluster.execute_sql("app", QUERY_SQL), "a read")
    if "--other-write" in sys.argv:
        cluster.execute_sql("app", "INSERT INTO visits VALUES (1)")
    elif outcome != "success":
        cluster.execute_sql("app", DROP_SQL)

    path = cluster.directory / "restored.sqlite"
    cluster.run_cli("restore", "app", path, *cluster.store_flags)
    stored_rows = sqlite3.connect(path).execute(QUERY_SQL).fetchall()
    if (rows_after_failure, stored_rows) != (EXPECTED_ROWS, EXPECTED_ROWS):
        raise BugFound(
            f"DROP COLUMN returned {outcome}; the next read of (id, email, balance) "
            f"returned {rows_after_failure}, and after the next write the bucket has {stored_rows}, "
            f"expected {EXPECTED_ROWS}"
        )
    return f"DROP COLUMN returned {outcome}, and the other columns are intact"


run_case(check_rows)
