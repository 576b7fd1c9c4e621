"""After a parent table is recreated with new keys, one UPDATE of the children commits a row that violates their foreign key.

The UPDATE gives the first row a key that no parent has, and repairs the second. Repairing an uncounted orphan cancels the
violation. SQLite fails the COMMIT. `--control` turns foreign keys on explicitly, which counts the orphans.
"""

from harness import BugFound, Case, Cluster, run_case
from support.sql import run_pipeline

CASES = [Case(bug=128)]


def check_violation(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
        "CREATE TABLE child (parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO parent VALUES (1), (2)",
        "INSERT INTO child VALUES (1), (2)",
    )
    statements = ["PRAGMA foreign_keys = ON"] * is_control + [
        "BEGIN",
        "DROP TABLE parent",
        "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
        "INSERT INTO parent VALUES (102)",
        "UPDATE child SET parent_id = parent_id + 100",
        "COMMIT",
    ]
    results = run_pipeline(cluster.open_stream("acme"), *statements, close=True)
    query = "SELECT parent_id FROM child WHERE parent_id NOT IN (SELECT id FROM parent)"
    if orphans := cluster.execute_sql("acme", query):
        raise BugFound(f"expected the COMMIT to fail; got {results}, and children of the missing parents {orphans}")
    return f"{results}"


run_case(check_violation)
