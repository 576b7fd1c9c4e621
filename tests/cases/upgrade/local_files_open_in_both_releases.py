"""Each release must open the other's data directories and write-ahead logs whole.

All servers are killed while a `replicated` tenant has commits that the bucket lacks, and restart with the other
release: an upgrade, a rollback, and another upgrade. The fill is then throttled, so a complete tenant proves that its
file was reused. One server stays at the previous release, and keeps the write version. `--control` keeps the release.
"""

import os

from harness import BINARY, BugFound, Case, Cluster, Resources, run_case, wait_until
from support.backup import SOURCE_BUCKET, query_backup
from support.cluster import SERVER_FLAGS, wait_for_members
from support.processes import kill_servers

CASES = [Case()]

RESOURCES = Resources(seconds=60)

PREVIOUS_BINARY = os.environ["PAGEFILL_PREVIOUS_BINARY"]
NODE_IDS = ("s1", "s2", "s3")
INSERT = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {}) INSERT INTO t SELECT randomblob(900) FROM n"
COUNT = "SELECT count(*) FROM t"


def check_local_files(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = [cluster.start_server(node_id, *SERVER_FLAGS, binary=PREVIOUS_BINARY) for node_id in NODE_IDS]
    wait_for_members(cluster, servers)
    wait_until(lambda: cluster.call_admin("GET", "versions")["write_version"] == 4, "write version 4")
    cluster.call_admin("PUT", "tenants/app")
    row_count = 20_000
    cluster.execute_sql("app", "CREATE TABLE t (body)", INSERT.format(row_count))
    cluster.call_admin("POST", "tenants/app/snapshot")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    wait_until(lambda: cluster.call_admin("GET", "tenants/app")["is_replicating"], "replication")
    # A crashed server's record keeps the write version for 15 minutes.
    cluster.start_server("s4", *SERVER_FLAGS, binary=PREVIOUS_BINARY).stop_process()
    missing_page_counts = []
    for binary in [PREVIOUS_BINARY] * 3 if is_control else (BINARY, PREVIOUS_BINARY, BINARY):
        wait_until(lambda: cluster.call_admin("GET", "tenants/app")["is_replicating"], "replication")
        cluster.execute_sql("app", "PRAGMA integrity_check")
        cluster.call_admin("POST", "tenants/app/checkpoint")
        owner = cluster.wait_for_group("app")[0]
        cluster.set_store_faults({"kind": "down", "method": "PUT", "key_contains": "/app/log/"})
        for _ in range(20):
            cluster.execute_sql("app", INSERT.format(1))
        kill_servers(servers)
        cluster.set_store_faults()
        ((shipped_count,),) = query_backup(cluster, SOURCE_BUCKET, "app", COUNT, "--shipped")
        row_count += 20
        assert shipped_count < row_count, "the bucket has every commit"
        for node_id in NODE_IDS:
            cluster.start_server(node_id, *SERVER_FLAGS, "--fill-mb-per-s", 0.001, binary=binary)
        wait_for_members(cluster, servers)
        wait_until(lambda: cluster.execute_sql("app", "SELECT 1 FROM t LIMIT 1", via=owner), "a read")
        status = cluster.call_admin("GET", "tenants/app")
        missing_page_counts.append(status["missing_page_count"])
        if status["missing_page_count"] > status["page_count"] / 100:
            raise BugFound(f"expected {binary} to reuse the file of {owner.node_id}, got {status}")
        rows = cluster.execute_sql("app", f"SELECT *, ({COUNT}) FROM pragma_integrity_check")
        if rows != [("ok", row_count)]:
            raise BugFound(f"expected {row_count} rows from {binary}, got {rows}")
    return f"missing pages after each start: {missing_page_counts}"


run_case(check_local_files)
