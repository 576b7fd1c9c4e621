"""A tenant stores data beyond its size quota through a DELETE trigger.

Trigger: with a quota of 4,000,000 bytes, a trigger on DELETE inserts 20 kB. `--over-quota` first lowers the quota of a
tenant of about 4 MB to 2,600,000 bytes, which puts the file just above 1.5 times the quota.

Expected: SQLITE_FULL at the quota. `--control` inserts the same rows with INSERT.
"""

import sys

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import try_sql

CASES = [Case(bug=430), Case(bug=430, flags="--over-quota")]


def check_quota(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    [server] = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    insert_sql = "INSERT INTO data SELECT randomblob(20000)"
    cluster.execute_sql(
        "app",
        "CREATE TABLE data(value)",
        "CREATE VIEW requests AS SELECT 1 AS id",
        f"CREATE TRIGGER store INSTEAD OF DELETE ON requests BEGIN {insert_sql}; END",
    )

    def fill_tenant(sql: str) -> int:
        for batch_size in (20, 1):
            while not isinstance(result := try_sql(cluster, "app", *[sql] * batch_size, via=server), RequestError):
                pass
            assert result.code == "SQLITE_FULL", result
        return cluster.execute_sql("app", "PRAGMA page_count")[0][0] * 4096

    quota_bytes = 4_000_000
    cluster.call_admin("PATCH", "tenants/app", {"size_quota": quota_bytes})
    initial_bytes = fill_tenant(insert_sql)
    if "--over-quota" in sys.argv:
        quota_bytes = 2_600_000
        cluster.call_admin("PATCH", "tenants/app", {"size_quota": quota_bytes})
    final_bytes = fill_tenant(insert_sql if is_control else "DELETE FROM requests")
    summary = f"quota {quota_bytes}, size {initial_bytes} then {final_bytes} ({final_bytes / quota_bytes:.2f} times the quota)"
    if final_bytes > max(quota_bytes, initial_bytes):
        raise BugFound(summary)
    return summary


run_case(check_quota)
