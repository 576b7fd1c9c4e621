"""After a dump fails to load, its connection commits rows that violate `CHECK` constraints.

A dump sets `PRAGMA ignore_check_constraints=ON` inside its transaction, and resets it only before `COMMIT`. Here the
load fails as the table exists, and the client rolls back. Expected: the rollback leaves the constraints enforced, as
with the dumps of `sqlite3` and of earlier releases. `--control` loads the dump into an empty tenant.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request
from support.cluster import start_cluster

CASES = [Case(bug=521)]
CREATE_SQL = "CREATE TABLE t(amount CHECK (amount > 0))"


def check_constraint(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1)
    for tenant in ("app", "copy"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    for tenant in ["app"] if is_control else ["app", "copy"]:
        cluster.execute_sql(tenant, CREATE_SQL)
    _, dump = send_request("GET", f"{server.url}/t/app/dump")
    stream = cluster.open_stream("copy")
    [result] = stream.send_pipeline([{"type": "sequence", "sql": dump}])
    assert result["type"] == ("ok" if is_control else "error"), result
    if not is_control:
        stream.execute_sql("ROLLBACK")
    try:
        stream.execute_sql("INSERT INTO t VALUES (-1)")
    except RequestError as error:
        assert error.code.startswith("SQLITE_CONSTRAINT"), error
        return "the constraint is enforced"
    raise BugFound(f"expected SQLITE_CONSTRAINT, but the tenant has {cluster.execute_sql('copy', 'SELECT * FROM t')}")


run_case(check_constraint)
