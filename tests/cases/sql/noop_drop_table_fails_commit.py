"""`DROP TABLE IF EXISTS` of a missing table makes a valid transaction fail for an old orphan in an unrelated table.

The orphan was left by an earlier DROP TABLE with foreign keys off. `--control` leaves the second DROP TABLE out.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=41)]


def check_commit(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE retired (id INTEGER PRIMARY KEY)",
        "CREATE TABLE archive (retired_id REFERENCES retired)",
        "INSERT INTO retired VALUES (1)",
        "INSERT INTO archive VALUES (1)",
        "PRAGMA foreign_keys = OFF",
        "DROP TABLE retired",
        "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
        "CREATE TABLE child (parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
    )
    drop = [] if is_control else ["DROP TABLE IF EXISTS scratch"]
    try:
        cluster.execute_sql(
            "acme", "BEGIN", *drop, "INSERT INTO child VALUES (1)", "INSERT INTO parent VALUES (1)", "COMMIT"
        )
    except RequestError as error:
        raise BugFound(f"expected the transaction, which drops nothing, to commit; got {error}") from error
    return "the transaction committed"


run_case(check_commit)
