"""`changes()` keeps the count of an earlier write after the implicit DELETE of a DROP TABLE.

Trigger: a stream turns foreign keys on and inserts three rows. Another stream's write changes no row. The first then
drops a parent table that is empty, or fails to drop one that has children.

Expected: `changes()` follows the stream, and so equals that of one SQLite connection.

`--control` leaves out the other stream's write.
"""

import contextlib
import sqlite3

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=210)]


def check_change_count(cluster: Cluster, is_control: bool) -> None:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    stream, reference = cluster.open_stream("acme"), sqlite3.connect(":memory:", isolation_level=None)
    insert, mismatches = "INSERT INTO child VALUES (1, NULL), (1, NULL), (1, NULL)", []
    for sql in (
        "PRAGMA foreign_keys = ON",
        "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
        "CREATE TABLE empty_parent (id INTEGER PRIMARY KEY)",
        "CREATE TABLE child (first REFERENCES parent, second REFERENCES empty_parent)",
        "INSERT INTO parent VALUES (1)",
        insert,
        "DROP TABLE parent",
        insert,
        "DROP TABLE empty_parent",
    ):
        if not is_control and sql.startswith("DROP"):
            cluster.execute_sql("acme", "DELETE FROM child WHERE first = 2")
        with contextlib.suppress(RequestError):
            stream.execute_sql(sql)
        with contextlib.suppress(sqlite3.IntegrityError):
            reference.execute(sql)
        expected, actual = reference.execute("SELECT changes()").fetchall(), stream.execute_sql("SELECT changes()")
        if actual != expected:
            mismatches.append(f"after {sql}, expected {expected}, got {actual}")
    if mismatches:
        raise BugFound(f"changes() differs from SQLite's: {mismatches}")


run_case(check_change_count)
