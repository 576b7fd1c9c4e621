"""Python's `commit()` succeeds for a transaction that the server has rolled back after a failed COMMIT.

The program repairs a deferred violation with `Connection.executescript()` and commits again.
`--control` uses `commit()` for the first attempt too.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client

CASES = [Case(bug=267)]

CLIENT_SOURCE = """
import os, libsql
connection = libsql.connect(os.environ["URL"])
connection.execute("BEGIN")
connection.execute("INSERT INTO child VALUES (1)")
try:
    connection.commit() if os.environ["IS_CONTROL"] else connection.execute("COMMIT")
except ValueError:
    connection.executescript("INSERT INTO parent VALUES (1)")
    connection.commit()
print("null")
"""
SCHEMA = [
    "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
    "CREATE TABLE child (parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
]


def check_rows(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", *SCHEMA)
    run_client(build_python_command(cluster, CLIENT_SOURCE), URL=f"{server.url}/t/acme/", IS_CONTROL="1" * is_control)
    [row_counts] = cluster.execute_sql("acme", "SELECT (SELECT count(*) FROM parent), (SELECT count(*) FROM child)")
    if row_counts != (1, 1):
        raise BugFound(f"expected (1, 1) parent and child rows after a successful commit(), got {row_counts}")
    return f"{row_counts=}"


run_case(check_rows)
