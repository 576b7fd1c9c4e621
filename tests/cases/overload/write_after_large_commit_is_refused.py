"""On a healthy disk, the write that follows a large commit is refused at once.

Trigger: one INSERT ... SELECT of 900 MB (the limit is 2 GiB), and then a one-row INSERT, as in a migration.
Expected: both succeed. docs/operations.md refuses writes only while the disk fails or stalls.
Control: 600 MB, which is under three quarters of --page-memory.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case

CASES = [Case(bug=87)]

RESOURCES = Resources(memory_gib=2)


def run_migration(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(3, "--worker-threads", 2)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(body)")
    owner, row_count = cluster.wait_for_group("acme")[0], 146_000 if is_control else 220_000
    rows = f"WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < {row_count})"
    cluster.execute_sql("acme", f"{rows} INSERT INTO t SELECT zeroblob(4000) FROM c")
    started_at, errors = time.monotonic(), []
    while time.monotonic() - started_at < 60:
        try:
            cluster.execute_sql("acme", "INSERT INTO t VALUES (1)")
            break
        except RequestError as error:
            errors.append(str(error))
            time.sleep(0.1)
    if errors:
        elapsed = time.monotonic() - started_at
        time.sleep(5)
        is_reported = any("a disk write failed" in server.log_path.read_text() for server in servers)
        raise BugFound(
            f"expected success; writes failed for {elapsed:.1f} s with {errors[0]}; disk reported as failed: "
            f"{is_reported}; owner {owner.node_id} -> {cluster.call_admin('GET', 'tenants/acme')['owner']}"
        )
    return "the write succeeded"


run_case(run_migration)
