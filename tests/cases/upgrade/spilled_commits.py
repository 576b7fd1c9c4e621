"""The previous release must take over, fork and verify a tenant whose commits have spilled.

Trigger: an owner of this release, with peers of the previous one, creates an index, runs VACUUM and loses its disk.
"""

import os
import subprocess

from harness import BugFound, Case, Cluster, run_case, wait_until

CASES = [Case()]

PREVIOUS_BINARY = os.environ["PAGEFILL_PREVIOUS_BINARY"]
ROW_COUNT = 50_000
# 45 MB, and as much for the index. A transaction spills beyond an eighth of --page-memory.
INSERT = (
    f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ROW_COUNT}) "
    "INSERT INTO item SELECT printf('%0900d', i) FROM n"
)
CHECK = "SELECT *, (SELECT count(*) FROM item INDEXED BY item_body WHERE body > '') FROM pragma_integrity_check"


def check_tenant(cluster: Cluster, tenant: str) -> None:
    if (rows := cluster.execute_sql(tenant, CHECK)) != [("ok", ROW_COUNT)]:
        raise BugFound(f"expected {ROW_COUNT} indexed rows in {tenant}, got {rows}")


def run_previous_release(cluster: Cluster, command: str, *arguments: str) -> None:
    environment = cluster.build_environment("cli")
    command_line = [PREVIOUS_BINARY, command, *cluster.store_flags, *arguments]
    result = subprocess.run(command_line, env=environment, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise BugFound(f"{command} exited with {result.returncode}: {result.stderr[-300:]}")


def check_spilled_commits(cluster: Cluster, _is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    peers = [cluster.start_server(node_id, binary=PREVIOUS_BINARY) for node_id in ("s1", "s2")]
    owner = cluster.start_server("s3", "--page-memory", "256MiB")
    wait_until(
        lambda: all(len(cluster.call_admin("GET", "nodes", via=server)) == 3 for server in [owner, *peers]),
        "the membership",
    )
    tenants: list[str] = []
    for tenant in (f"t{index}" for index in range(100)):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE item (body)")
        if cluster.call_admin("GET", f"tenants/{tenant}")["owner"] == "s3":
            tenants.append(tenant)
        if len(tenants) == 2:
            break
    for tenant, durability in zip(tenants, ("bucket", "replicated"), strict=True):
        cluster.call_admin("PATCH", f"tenants/{tenant}", {"durability": durability})
        cluster.wait_for_group(tenant)
        for sql in (INSERT, "CREATE INDEX item_body ON item (body)", "VACUUM"):
            cluster.execute_sql(tenant, sql)
    owner.stop_process(wipe_disk=True)
    for tenant in tenants:
        check_tenant(cluster, tenant)
        run_previous_release(cluster, "verify", tenant)
        run_previous_release(cluster, "fork", tenant, f"{tenant}-fork")
        check_tenant(cluster, f"{tenant}-fork")
    return f"{tenants} and their forks are whole"


run_case(check_spilled_commits)
