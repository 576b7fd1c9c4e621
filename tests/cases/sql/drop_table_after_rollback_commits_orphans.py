"""A `DROP TABLE` commits orphans if an earlier drop of that table, after a deferred violation, was rolled back to a savepoint.

The first drop records the pending violations as older orphans, and `ROLLBACK TO` does not discard that record.
`--control` omits the first drop.
"""

from harness import BugFound, Case, Cluster, run_case
from support.sql import run_pipeline

CASES = [Case(bug=266)]


def check_orphans(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql(
        "app",
        "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
        "CREATE TABLE child (parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO parent VALUES (1)",
        "INSERT INTO child VALUES (1)",
    )
    undone_statements = ["DELETE FROM parent"] + ["DROP TABLE parent"] * (not is_control)
    statements = ["BEGIN", "SAVEPOINT s", *undone_statements, "ROLLBACK TO s", "DROP TABLE parent", "COMMIT"]
    results = run_pipeline(cluster.open_stream("app"), *statements, "ROLLBACK", close=True)
    if results[-2] != "SQLITE_CONSTRAINT":
        orphans = cluster.execute_sql("app", "PRAGMA foreign_key_check")
        raise BugFound(f"expected SQLITE_CONSTRAINT from COMMIT, got {results[-2]} and the orphans {orphans}")
    return "the commit is refused"


run_case(check_orphans)
