"""The original cluster acknowledges a write after a cluster has started on its copy, which lacks that write.

Expected: the write fails, or the recovered cluster has it. `--control` stops the original first, as the manual says.
"""

from harness import BugFound, Case, Cluster, run_case
from support.backup import COPY_BUCKET, run_copy, start_server_on_bucket
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=439, expected_failure="the recovered cluster lacks")]


def check_recovery(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    original = cluster.start_server("s1", *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    assert run_copy(cluster)[0].returncode == 0
    if is_control:
        original.stop_process()
    recovered = start_server_on_bucket(cluster, "r1", COPY_BUCKET, *SMALL_SERVER_FLAGS)
    cluster.execute_sql("app", "INSERT INTO t VALUES ('paid')", via=recovered if is_control else original)
    if (rows := cluster.execute_sql("app", "SELECT value FROM t", via=recovered)) != [("paid",)]:
        raise BugFound(f"the recovered cluster lacks an acknowledged row, and has {rows}")
    return "the recovered cluster has the row"


run_case(check_recovery)
