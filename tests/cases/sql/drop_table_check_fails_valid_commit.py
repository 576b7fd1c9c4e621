"""After DROP TABLE, a valid transaction cannot commit if an unrelated table has a foreign key that SQLite cannot check.

`legacy` refers to a column that is not unique. SQLite and the previous release object only when `legacy` is written.
`--control` leaves that table out. `--hidden` shows the opposite: a trigger's violation is committed.
"""

import sys

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [
    Case(bug=41),
    Case(bug=41, flags="--hidden"),
]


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
        "CREATE TABLE codes (code)",
    )
    is_hidden = "--hidden" in sys.argv
    if not is_control and not is_hidden:
        cluster.execute_sql("acme", "CREATE TABLE legacy (code REFERENCES codes (code))")
    writes = ["INSERT INTO child VALUES (2)", "INSERT INTO parent VALUES (1), (2)"]
    if is_hidden:
        writes = ["INSERT INTO child VALUES (99)", "INSERT INTO parent VALUES (1)"]
        if not is_control:
            writes = [f"CREATE TRIGGER load AFTER INSERT ON codes BEGIN {'; '.join(writes)}; END"]
            writes.append("INSERT INTO codes VALUES (1)")
    rebuild = ["BEGIN", "DROP TABLE parent", "CREATE TABLE parent (id INTEGER PRIMARY KEY)"]
    try:
        cluster.execute_sql("acme", *rebuild, *writes, "COMMIT")
    except RequestError as error:
        if not is_hidden:
            raise BugFound(f"expected the transaction, which leaves no orphan, to commit; got {error}") from error
    if orphans := cluster.execute_sql("acme", "PRAGMA foreign_key_check(child)"):
        raise BugFound(f"expected the COMMIT to fail for its deferred violation; it stored {orphans}")
    return "the result is that of SQLite"


run_case(check_commit)
