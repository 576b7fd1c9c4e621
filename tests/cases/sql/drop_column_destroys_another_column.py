"""A successful ALTER TABLE DROP COLUMN removes two columns from some rows, and shifts their later values.

The tenant has run ANALYZE, and a recent query has read the table. The statement's inline run ends while SQLite
reloads sqlite_stat1. No fault is injected, and no two requests overlap. `--control` starts the server with
`--disable inline`.
"""

import random
import sqlite3
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.pipeline_client import start_single_server
from support.sql import generate_series

CASES = [Case(bug=285)]
RESOURCES = Resources(seconds=70, cores=1)

SEARCH_SECONDS = 60
ROW_COUNT = 5
QUERY_SQL = "SELECT * FROM users"


def read_backup(cluster: Cluster) -> tuple[list[tuple], str]:
    """Return the rows of `users` in the bucket, and the result of an integrity check."""
    path = cluster.directory / "restored.sqlite"
    cluster.run_cli("restore", "app", path, *cluster.store_flags)
    connection = sqlite3.connect(path)
    return connection.execute(QUERY_SQL).fetchall(), connection.execute("PRAGMA integrity_check").fetchone()[0]


def check_remaining_columns(cluster: Cluster, is_control: bool) -> str:
    client = start_single_server(cluster, "app", is_inline_disabled=is_control)
    client.execute_sql("CREATE TABLE visits(total UNIQUE)", "INSERT INTO visits VALUES (1)", "ANALYZE")
    # A stream with a setting keeps a connection of its own. Its commits empty the pooled connection's page cache,
    # as 5 s of idleness would.
    writer = cluster.open_stream("app")
    writer.execute_sql("PRAGMA recursive_triggers = ON")
    expected_rows = [(key, f"user{key}@example.com", 100 * key) for key in range(1, ROW_COUNT + 1)]
    generator, deadline, attempt_count = random.Random(1), time.monotonic() + SEARCH_SECONDS, 0
    while time.monotonic() < deadline:
        attempt_count += 1
        writer.execute_sql(
            "DROP TABLE IF EXISTS users",
            "CREATE TABLE users(id INTEGER PRIMARY KEY, fax, email, balance)",
            f"{generate_series(ROW_COUNT)} INSERT INTO users "
            "SELECT x, 'fax', 'user' || x || '@example.com', 100 * x FROM series",
        )
        client.execute_sql(QUERY_SQL)
        writer.execute_sql("UPDATE visits SET total = total + 1")
        client.execute_sql(QUERY_SQL)
        client.send_short_requests()
        # The earlier statements vary the point at which the budget of 300 microseconds ends.
        client.execute_sql(*[QUERY_SQL] * generator.randint(0, 3), "ALTER TABLE users DROP COLUMN fax")
        if writer.execute_sql(QUERY_SQL) != expected_rows:
            rows, integrity = read_backup(cluster)
            raise BugFound(
                f"in attempt {attempt_count}, DROP COLUMN fax succeeded, and the bucket has the rows "
                f"(id, email, balance) {rows}, expected {expected_rows}; integrity_check returns {integrity!r}"
            )
    return f"all {attempt_count} statements kept the other columns"


run_case(check_remaining_columns)
