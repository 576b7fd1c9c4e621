"""An `INSERT ... RETURNING` whose commit fails must not give the client a row in place of the error.

Trigger: cursors run `INSERT ... RETURNING id` until the tenant's size quota is reached. A client may stop at the first
row. No fault is injected.
Expected: each cursor that returns an id has stored its row, and the others fail with SQLITE_FULL.
Control: the tenant has no quota.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import create_tenant, start_cluster
from support.sql import run_cursor

CASES = [Case(bug=17)]


def run_quota_case(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    if not is_control:
        cluster.run_cli("quota", "acme", "1MiB", "--url", server.url, *cluster.auth_flags)
    cluster.execute_sql("acme", "CREATE TABLE documents (id INTEGER PRIMARY KEY, body BLOB)", token=token)
    sql = "INSERT INTO documents (body) VALUES (zeroblob(100000)) RETURNING id"
    entries = [entry for _ in range(20) for entry in run_cursor(f"{server.url}/t/acme", sql, token)]
    returned_count = sum(entry["type"] == "row" for entry in entries)
    [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM documents", token=token)
    assert is_control or row_count < 20, "the quota was not reached"
    if returned_count != row_count:
        raise BugFound(f"expected one stored row for each of {returned_count} returned ids, got {row_count}")
    return f"{row_count=}"


if __name__ == "__main__":
    run_case(run_quota_case)
