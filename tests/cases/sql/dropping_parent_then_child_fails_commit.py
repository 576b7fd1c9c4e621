"""A transaction that drops a parent and then its child, while a deferred violation is pending, cannot commit.

No table is left that could violate a foreign key, and SQLite commits. `--control` turns foreign keys on explicitly.
"""

from harness import BugFound, Case, Cluster, run_case
from support.sql import run_pipeline

CASES = [Case(bug=135)]


def check_commit(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
        "CREATE TABLE child (parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO parent VALUES (1)",
        "INSERT INTO child VALUES (1)",
    )
    statements = ["BEGIN", "INSERT INTO child VALUES (9)", "DROP TABLE parent", "DROP TABLE child", "COMMIT"]
    settings = ["PRAGMA foreign_keys = ON"] * is_control
    results = run_pipeline(cluster.open_stream("acme"), *settings, *statements, close=True)
    if any(results):
        raise BugFound(f"expected every statement to succeed; got {results}")
    return "committed"


run_case(check_commit)
