"""If the store loses a tenant's last log records, the tenant reverts without an error, and `verify` passes.

The three servers crash just after five commits, the store loses the last three records, and the servers restart on
their own disks. With `--wipe-disks` they restart on empty ones. Expected: all rows, or an error. `--control` deletes no
record.
"""

import sys

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.processes import kill_servers
from support.sql import retry_sql
from support.store import delete_object, list_log_keys
from support.tenant import start_group

CASES = [
    Case(bug=342),
    Case(bug=342, flags="--wipe-disks", expected_failure=r"expected 5 acknowledged rows or an error, got \[\(2,\)\]"),
]
RESOURCES = Resources(seconds=60)


def check_rows(cluster: Cluster, is_control: bool) -> str:
    servers = start_group(cluster)
    # In a tenant of a few pages, the next commits would be compacted into a snapshot at once.
    cluster.execute_sql("app", "CREATE TABLE padding AS SELECT randomblob(1000000)")
    cluster.call_admin("POST", "tenants/app/snapshot")
    for _ in range(5):
        cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('paid')", via=servers[0])
    kill_servers(servers)
    for server in servers:
        server.stop_process(wipe_disk="--wipe-disks" in sys.argv)
    for key in [] if is_control else list_log_keys("app")[-3:]:
        delete_object(key)
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    result = retry_sql(cluster, "app", "SELECT count(*) FROM t", servers[0], timeout=10)
    status = cluster.run_cli("verify", "app", *cluster.store_flags, check=False).returncode
    if isinstance(result, list) and result != [(5,)]:
        raise BugFound(f"expected 5 acknowledged rows or an error, got {result}; `verify` exited with {status}")
    return f"the count is {result}; `verify` exited with {status}"


run_case(check_rows)
