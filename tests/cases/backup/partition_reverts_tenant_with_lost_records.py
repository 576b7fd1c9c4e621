"""A tenant whose lost last records have been reported reverts permanently when its former witness is cut off.

As in bug 342, three servers crash after five commits, the store loses the last three records, and the servers restart
on their own disks. Every server fails SQL with the gap. Then the former witness cannot reach its peers, takes over,
and seals the slot. Expected: all rows, or an error, as the three disks are intact. `--control` cuts no link.
With `--outsider`, the server that is cut off is a fourth one, which was never in the group. With `--undetected`,
that server starts alone, before any other has found the gap, and `--control` deletes no record.
"""

import sys
import time

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS, wait_for_members
from support.processes import kill_servers
from support.sql import retry_sql
from support.store import delete_object, list_log_keys
from support.tenant import start_group, try_statement

CASES = [
    Case(bug=457),
    Case(bug=457, flags="--outsider"),
    Case(bug=457, flags="--undetected", expected_failure=r"5 acknowledged rows or an error, got \[\(2,\)\]"),
]
COUNT_SQL = "SELECT count(*) FROM t"


def check_result(result: object) -> str:
    if isinstance(result, list) and result != [(5,)]:
        raise BugFound(f"expected 5 acknowledged rows or an error, got {result}")
    return f"the query got {result}"


def check_rows(cluster: Cluster, is_control: bool) -> str:
    servers = start_group(cluster)
    owner, _, witness = servers
    # In a tenant of a few pages, the next commits would be compacted into a snapshot at once.
    cluster.execute_sql("app", "CREATE TABLE padding AS SELECT randomblob(1000000)")
    cluster.call_admin("POST", "tenants/app/snapshot")
    for _ in range(5):
        cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('paid')", via=owner)
    kill_servers(servers)
    is_undetected = "--undetected" in sys.argv
    for key in [] if is_undetected and is_control else list_log_keys("app")[-3:]:
        delete_object(key)
    if is_undetected:
        return check_result(retry_sql(cluster, "app", COUNT_SQL, cluster.start_server("s4", *SMALL_SERVER_FLAGS)))
    all_servers = cluster.start_servers(4 if "--outsider" in sys.argv else 3, *SMALL_SERVER_FLAGS)
    wait_for_members(cluster, all_servers)
    isolated_server = all_servers[3] if "--outsider" in sys.argv else witness
    results = [try_statement(cluster, COUNT_SQL, via=server) for server in reversed(servers)]
    assert results == ["UNAVAILABLE"] * 3, results
    if not is_control:
        cluster.isolate_servers(isolated_server)
    time.sleep(1)
    return check_result(try_statement(cluster, COUNT_SQL, via=isolated_server))


run_case(check_rows)
