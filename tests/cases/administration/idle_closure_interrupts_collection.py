"""`gc` fails with `UNAVAILABLE` if `--tenant-idle-timeout` is below its grace period of 5.5 s.

An operator's command does not count as activity, so the tenant closes during each attempt. `--control` uses the
default timeout.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case()]


def check_collection(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(3, *SMALL_SERVER_FLAGS, "--tenant-idle-timeout", "5m" if is_control else "2s")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)", "INSERT INTO t VALUES (1)")
    cluster.call_admin("POST", "tenants/app/snapshot")
    try:
        cluster.call_admin("POST", "tenants/app/gc")
    except RequestError as error:
        raise BugFound(f"gc failed with {error}") from error
    return "gc succeeded"


run_case(check_collection)
