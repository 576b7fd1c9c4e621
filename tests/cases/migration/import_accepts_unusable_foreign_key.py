"""`import` accepts a foreign key that makes its table read-only in the tenant.

Trigger: the application runs with SQLite's default, `foreign_keys = OFF`, and a table references a parent that was
dropped. With `--not-unique`, it references a column without a unique index. A tenant has foreign keys on.

Expected (docs/migration.md, What is refused): a refusal with a remedy, or writes as in the source.
`--control` references a primary key.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import start_cluster

CASES = [
    Case(bug=486),
    Case(bug=486, flags="--not-unique"),
]

INSERT = "INSERT INTO invoice VALUES (1)"


def check_import(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, 1)
    parent = "customer(id)" if is_control else "customer(number)" if "--not-unique" in sys.argv else "customer_old(id)"
    path = cluster.directory / "source.db"
    connection = sqlite3.connect(path, isolation_level=None)
    connection.executescript(
        "CREATE TABLE customer(id INTEGER PRIMARY KEY, number); INSERT INTO customer VALUES (1, 1);"
        f"CREATE TABLE invoice(customer REFERENCES {parent}); {INSERT}"
    )
    connection.close()
    result = cluster.run_cli("import", "app", path, *cluster.store_flags, check=is_control)
    if result.returncode != 0:
        assert "servers enforce foreign keys" in result.stderr, result.stderr
        return f"the import failed: {result.stderr}"
    try:
        cluster.execute_sql("app", INSERT)
    except RequestError as error:
        raise BugFound(f"the import succeeded, and a write that the source accepts fails: {error}") from error
    return "the tenant accepts the write"


run_case(check_import)
