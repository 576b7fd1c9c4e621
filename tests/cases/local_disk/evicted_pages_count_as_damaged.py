"""A server that is killed after it has evicted pages reports them as damaged, which raises `PagefillCorruptData`.

Trigger: a standby's budget shrinks, and it is killed before its next sync. No disk fault.

Expected (deploy/alerts.yml): `pagefill_damaged_local_pages_total` counts only faults of the disk. `--control` kills
the server after that sync.
"""

import time
from pathlib import Path

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.cluster import import_database, start_cluster

CASES = [Case(bug=515)]

ROW_COUNT = 20_000
DATABASE_BYTES = ROW_COUNT * 1000


def measure_disk_usage(directory: Path) -> int:
    paths = [*directory.rglob("database.sqlite"), *directory.rglob("pages.incomplete")]
    return sum(path.stat().st_blocks * 512 for path in paths)


def check_restart(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster, 3)
    import_database(
        cluster,
        "app",
        "CREATE TABLE t(value)",
        f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {ROW_COUNT}) "
        "INSERT INTO t SELECT randomblob(1000) FROM n",
    )
    cluster.call_admin("PATCH", "tenants/app", {"standby_cache_percent": 100})
    cluster.execute_sql("app", "CREATE TABLE other(value)")
    _, standby, _ = cluster.wait_for_group("app")
    wait_until(lambda: list(standby.data_directory.rglob("database.sqlite")), "the standby's complete file")
    cluster.call_admin("PATCH", "tenants/app", {"standby_cache_percent": 5})
    wait_until(lambda: measure_disk_usage(standby.data_directory) < DATABASE_BYTES / 2, "the eviction")
    time.sleep(12 if is_control else 0)
    for server in [standby, *(server for server in servers if server is not standby)]:
        server.stop_process()
    server = cluster.start_server(standby.node_id, "--worker-threads", 2, "--wal-size", "32MiB")
    query = "SELECT sum(length(value)) FROM t"
    assert wait_until(lambda: cluster.execute_sql("app", query, via=server), "the read") == [(DATABASE_BYTES,)]
    if page_count := server.log_path.read_text().count("a local page is damaged"):
        raise BugFound(f"expected no damaged page without a disk fault, got {page_count}")
    return "no page counts as damaged"


run_case(check_restart)
