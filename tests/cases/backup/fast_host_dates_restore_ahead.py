"""After one episode of a future `Date`, a server with a fast clock dates a restore in place ahead.

The host's wall clock is 5 minutes fast, which alone has no effect. `Date` is one hour ahead for a moment, without any
write. After `Date` is correct again, the tenant is restored in place, and rows are committed. Expected: a fork at a
later `--timestamp` has those rows, and not the one that the restore has removed.
`--control` leaves `Date` correct.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.processes import build_faketime_environment
from support.store_date import shift_date

CASES = [Case(bug=468)]
HOST_OFFSET_SECONDS = 300


def check_rows(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", *SMALL_SERVER_FLAGS, environment=build_faketime_environment(HOST_OFFSET_SECONDS))
    for tenant in ("other", "app"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    shift_date(cluster, 0 if is_control else 3600)
    shift_date(cluster, 0)
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    cluster.execute_sql("app", "INSERT INTO t VALUES ('removed')")
    cluster.run_cli("restore-in-place", "app", "--txid", txid, "--url", cluster.get_running_server().url)
    for _ in range(5):
        cluster.execute_sql("app", "INSERT INTO t VALUES ('paid')")
    # The store's clock has a resolution of 1 s.
    timestamp = int(time.time()) + 3
    time.sleep(5)
    cluster.run_cli("fork", "app", "fork", "--timestamp", timestamp, *cluster.store_flags)
    if (rows := cluster.execute_sql("fork", "SELECT value, count(*) FROM t GROUP BY value")) != [("paid", 5)]:
        raise BugFound(f"expected the 5 rows that were acknowledged before --timestamp {timestamp}, got {rows}")
    return "the fork has all rows"


run_case(check_rows)
