"""After a failed DROP COLUMN, a new stream reads values of the wrong columns, and its UPDATE destroys a column.

A view makes the statement fail inside a transaction, which its client then commits, and the stream closes. Another
stream, which has a connection of its own, then makes any one schema change. With `--rollback`, one DROP COLUMN
succeeds, a second fails, and the client runs a query and rolls back. No fault is injected, and inline runs are
disabled. `--control` leaves the failing statement out.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import run_pipeline

CASES = [Case(bug=287), Case(bug=287, flags="--rollback", expected_failure=".")]

QUERY_SQL = "SELECT id, email, balance FROM users"
DROP_SQL = "ALTER TABLE users DROP COLUMN fax"


def check_rows(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "0-1", "--no-fsync")
    cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--disable", "inline")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql(
        "app",
        "CREATE TABLE users(id INTEGER PRIMARY KEY, fax, email, balance)",
        "CREATE VIEW contacts AS SELECT fax FROM users",
        "CREATE TABLE teams(name, code)",
        "CREATE INDEX teams_code ON teams(code)",
        "INSERT INTO users VALUES (1, '555', 'user1', 100)",
    )
    migration = cluster.open_stream("app")
    migration.execute_sql("PRAGMA foreign_keys = OFF")

    if "--rollback" in sys.argv:
        migration.execute_sql("DROP VIEW contacts")
        failing_sql = "ALTER TABLE teams DROP COLUMN code"
        statements = ["BEGIN", DROP_SQL, failing_sql, "SELECT count(*) FROM teams", "ROLLBACK"]
    else:
        failing_sql = DROP_SQL
        statements = ["BEGIN", failing_sql, "COMMIT"]
    if is_control:
        statements.remove(failing_sql)
    results = run_pipeline(cluster.open_stream("app"), *statements, close=True)
    assert results.count("SQLITE_ERROR") == (0 if is_control else 1), results
    migration.execute_sql("DROP INDEX teams_code")

    rows = cluster.execute_sql("app", QUERY_SQL)
    cluster.execute_sql("app", "UPDATE users SET email = 'renamed' WHERE id = 1")
    path = cluster.directory / "restored.sqlite"
    cluster.run_cli("restore", "app", path, *cluster.store_flags)
    stored_rows = sqlite3.connect(path).execute("SELECT * FROM users").fetchall()
    expected = ([(1, "user1", 100)], [(1, "555", "renamed", 100)])
    if (rows, stored_rows) != expected:
        raise BugFound(
            f"a new stream read (id, email, balance) {rows}, expected {expected[0]}; after its UPDATE of email, the "
            f"bucket has (id, fax, email, balance) {stored_rows}, expected {expected[1]}"
        )
    return "the read and the update used the committed schema"


run_case(check_rows)
