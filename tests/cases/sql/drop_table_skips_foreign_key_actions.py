"""DROP TABLE ignores foreign keys although `PRAGMA foreign_keys` reports 1.

Trigger: a parent table is dropped on a stream that has not set the pragma.

Expected, as in SQLite with foreign keys on: ON DELETE CASCADE deletes the child row, and a plain reference makes
the statement fail. `--control` sends `PRAGMA foreign_keys = ON` first, which does not change the reported value.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import try_sql

CASES = [Case(excluded="shows a documented limit")]


def check_drop_table(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    [server] = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    results = {}
    for tenant, action in (("cascade", "ON DELETE CASCADE"), ("plain", "")):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(
            tenant,
            "CREATE TABLE parent(id INTEGER PRIMARY KEY)",
            f"CREATE TABLE child(parent_id REFERENCES parent {action})",
            "INSERT INTO parent VALUES (1)",
            "INSERT INTO child VALUES (1)",
        )
        assert cluster.execute_sql(tenant, "PRAGMA foreign_keys") == [(1,)]
        statements = ["PRAGMA foreign_keys = ON"] * is_control + ["DROP TABLE parent", "SELECT count(*) FROM child"]
        result = try_sql(cluster, tenant, *statements, via=server)
        results[tenant] = result.code if isinstance(result, RequestError) else result
    expected = {"cascade": [(0,)], "plain": "SQLITE_CONSTRAINT"}
    if results != expected:
        raise BugFound(f"expected {expected}, got {results}")
    return str(results)


run_case(check_drop_table)
