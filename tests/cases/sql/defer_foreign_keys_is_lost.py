"""`PRAGMA defer_foreign_keys = ON` before BEGIN is lost, so a transaction that SQLite commits fails.

The trigger is a schema that the pooled connection has not checked yet or, with `--unrelated-commit`, another
stream's commit to another table. `--control` has neither. Python's `sqlite3` runs the same steps as the reference.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [
    Case(bug=218),
    Case(bug=218, flags="--unrelated-commit"),
]


def check_transaction(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    has_commit = "--unrelated-commit" in sys.argv and not is_control
    steps = [
        (0, "PRAGMA foreign_keys = ON"),
        (0, "CREATE TABLE parent (id INTEGER PRIMARY KEY)"),
        (0, "CREATE TABLE child (parent_id REFERENCES parent)"),
        (0, "CREATE TABLE other (value)"),
        *[(0, "SELECT * FROM parent")] * (is_control or has_commit),
        (0, "PRAGMA defer_foreign_keys = ON"),
        (0, "BEGIN"),
        (0, "SELECT count(*) FROM parent"),
        *[(1, "INSERT INTO other VALUES (1)")] * has_commit,
        (0, "INSERT INTO child VALUES (1)"),
        (0, "INSERT INTO parent VALUES (1)"),
        (0, "COMMIT"),
    ]
    reference = sqlite3.connect(":memory:", isolation_level=None)
    for stream_index, sql in steps:
        if stream_index == 0:
            reference.execute(sql).fetchall()
    streams = [cluster.open_stream("acme") for _ in range(2)]
    for stream_index, sql in steps:
        try:
            streams[stream_index].execute_sql(sql)
        except RequestError as error:
            raise BugFound(f"expected {sql!r} to succeed as in SQLite, got {error}") from error
    return "the transaction committed"


run_case(check_transaction)
