"""The temporary write before a DROP TABLE (bug 210) clears `defer_foreign_keys`, so a DROP that SQLite runs fails.

The trigger is another stream's DELETE of no row, which leaves the pooled connection's change count at 0.
`--control` leaves it out. With `--busy`, that temporary write instead makes a deferred transaction with a setting
unrepeatable, and an unrelated commit fails it. With `--changes`, the temporary write precedes an INSERT that calls
`changes()`.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [
    Case(bug=210),
    Case(bug=210, flags="--busy"),
    Case(bug=210, flags="--changes"),
]


def check_statements(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    steps = [
        (0, "PRAGMA foreign_keys = ON"),
        (0, "CREATE TABLE other (value)"),
        (0, "CREATE TABLE node (id INTEGER PRIMARY KEY, parent_id REFERENCES node ON DELETE RESTRICT, value)"),
        (0, "INSERT INTO node (id, parent_id) VALUES (1, NULL), (2, 1)"),
        *[(1, "DELETE FROM other WHERE value = 0")] * (not is_control),
    ]
    if "--busy" in sys.argv:
        steps += [
            (0, "BEGIN"),
            (0, "DROP TABLE IF EXISTS absent"),
            (0, "PRAGMA defer_foreign_keys = ON"),
            (1, "INSERT INTO other VALUES (1)"),
            (0, "INSERT INTO node (id) VALUES (3)"),
            (0, "COMMIT"),
        ]
    else:
        sql = "REPLACE INTO node VALUES (1, NULL, changes())" if "--changes" in sys.argv else "DROP TABLE node"
        steps += [(0, "PRAGMA defer_foreign_keys = ON"), (0, sql)]
    reference, stream = sqlite3.connect(":memory:", isolation_level=None), cluster.open_stream("acme")
    for stream_index, sql in steps:
        if stream_index == 1:
            cluster.execute_sql("acme", sql)
            continue
        reference.execute(sql).fetchall()
        try:
            stream.execute_sql(sql)
        except RequestError as error:
            raise BugFound(f"expected {sql!r} to succeed, got {error}") from error
    return "every statement succeeded"


run_case(check_statements)
