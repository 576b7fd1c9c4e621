"""After DROP TABLE, a COMMIT succeeds although a row that the transaction inserted violates a deferred foreign key.

Trigger: one transaction drops a parent table, creates it again, inserts a child row without a parent, and reloads
the parent rows. DROP TABLE has not counted the rows that it orphaned, but the reload uncounts them.

Expected (docs/sql.md: foreign keys are on, and only DROP TABLE itself skips them): COMMIT fails, as in SQLite.

`--control` sends `PRAGMA foreign_keys = ON` first, which turns off the special handling of DROP TABLE.
"""

import sqlite3

from harness import BugFound, Case, Cluster, run_case
from support.sql import build_requests, list_outcomes

CASES = [Case(bug=41)]

SETUP = [
    "CREATE TABLE parent(id INTEGER PRIMARY KEY)",
    "CREATE TABLE child(parent_id REFERENCES parent(id) DEFERRABLE INITIALLY DEFERRED)",
    "INSERT INTO parent VALUES (1)",
    "INSERT INTO child VALUES (1)",
]
MIGRATION = [
    "BEGIN",
    "DROP TABLE parent",
    "CREATE TABLE parent(id INTEGER PRIMARY KEY, name TEXT)",
    "INSERT INTO child VALUES (999)",
    "INSERT INTO parent VALUES (1, 'one')",
    "COMMIT",
]


def check_sqlite_refuses_migration() -> None:
    connection = sqlite3.connect(":memory:", isolation_level=None)
    for sql in ["PRAGMA foreign_keys = ON", *SETUP, *MIGRATION[:-1]]:
        connection.execute(sql)
    try:
        connection.execute("COMMIT")
    except sqlite3.IntegrityError:
        return
    raise AssertionError("SQLite committed the migration")


def run_migration_case(cluster: Cluster, is_control: bool) -> str:
    check_sqlite_refuses_migration()
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", *SETUP)
    requests = build_requests(*["PRAGMA foreign_keys = ON"] * is_control, *MIGRATION)
    outcome = list_outcomes(cluster.open_stream("acme").send_pipeline([*requests, {"type": "close"}]))[-2]
    violations = cluster.execute_sql("acme", "SELECT * FROM child WHERE parent_id NOT IN (SELECT id FROM parent)")
    if outcome != "SQLITE_CONSTRAINT" or violations:
        raise BugFound(f"expected SQLITE_CONSTRAINT from COMMIT; got {outcome} and the orphaned rows {violations}")
    return "COMMIT failed with SQLITE_CONSTRAINT"


run_case(run_migration_case)
