"""After `delete` and `purge` of a `replicated` tenant, its rows stay in the servers' write-ahead logs.

Trigger: no later commits overwrite the logs. `--control` uses the level `bucket`, which writes no such log.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant

CASES = [Case(bug=440)]

MARKER = "personal-data-of-a-purged-tenant"


def check_purge(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    create_tenant(cluster, "app", "bucket" if is_control else "replicated")
    cluster.execute_sql("app", f"INSERT INTO t VALUES (1, '{MARKER}')")
    cluster.call_admin("DELETE", "tenants/app")
    cluster.call_admin("POST", "tenants/app/purge")
    time.sleep(5)
    paths = [path for path in cluster.directory.glob("s?/wal/*") if MARKER.encode() in path.read_bytes()]
    if paths:
        raise BugFound(f"expected no row after the purge; it is in {len(paths)} files of write-ahead logs")
    return "no write-ahead log has the row"


run_case(check_purge)
