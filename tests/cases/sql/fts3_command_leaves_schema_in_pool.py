"""A failed FTS3 command leaves an uncommitted schema in the pool, and later clients corrupt an index.

`automerge=N` and `merge=X,Y` create the table `NAME_stat` of an FTS3 table, from an INSERT. If a later row of that
INSERT fails and the transaction commits, the connection keeps the undone schema under the next schema version. Another
stream's schema change then takes that version. `--drop-column` makes that change a DROP COLUMN in place of an index.
`--control` sends only the invalid command.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import run_pipeline, try_sql

CASES = [Case(bug=441), Case(bug=441, flags="--drop-column")]


def check_rows(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "0-1", "--no-fsync")
    cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql(
        "app",
        "CREATE TABLE users(id INTEGER PRIMARY KEY, fax, email, balance)",
        "CREATE VIRTUAL TABLE documents USING fts3(body)",
        "INSERT INTO users VALUES (1, '555', 'user1', 100)",
    )
    # The setting gives this stream a connection of its own.
    migration = cluster.open_stream("app")
    migration.execute_sql("PRAGMA foreign_keys = OFF")

    commands = "('optimise')" if is_control else "('automerge=2'), ('optimise')"
    statements = ["BEGIN", f"INSERT INTO documents(documents) VALUES {commands}", "COMMIT"]
    results = run_pipeline(cluster.open_stream("app"), *statements, close=True)
    assert results == [[], "SQLITE_ERROR", []], results

    if "--drop-column" in sys.argv:
        migration.execute_sql("ALTER TABLE users DROP COLUMN fax")
        result = try_sql(cluster, "app", "UPDATE users SET email = 'renamed' WHERE id = 1")
        expected_rows = [(1, "renamed", 100)]
    else:
        migration.execute_sql("CREATE UNIQUE INDEX users_email ON users(email)")
        result = try_sql(cluster, "app", "INSERT INTO users VALUES (2, '555', 'user1', 5)")
        expected_rows = [(1, "user1", 100)]
    path = cluster.directory / "restored.sqlite"
    cluster.run_cli("restore", "app", path, *cluster.store_flags)
    connection = sqlite3.connect(path)
    rows = connection.execute("SELECT id, email, balance FROM users").fetchall()
    integrity = connection.execute("PRAGMA integrity_check").fetchall()
    if (rows, integrity) != (expected_rows, [("ok",)]):
        raise BugFound(
            f"a new stream's write returned {result}; the bucket has (id, email, balance) {rows}, expected "
            f"{expected_rows}; integrity_check returns {integrity}"
        )
    return "the write used the committed schema"


run_case(check_rows)
