"""A one-row write to an idle tenant waits about 12 s for a compaction that has not been started.

Trigger: 8 tenants get 7.8 MB each and become idle. Two more get 3.9 MB each, so that the log tails pass a quarter
of --page-memory (256 MiB here). Then one of the 8 gets a one-row INSERT. No fault.

Expected: the write takes about as long as one compaction. `--control` leaves out the last two tenants' rows.
"""

import time

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=131)]

INSERT_SQL = "INSERT INTO t VALUES (randomblob(3900000))"


def check_write(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", "--worker-threads", "2", "--page-memory", "256MiB")
    tenants = [f"tenant{index}" for index in range(10)]
    for tenant in tenants:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t(value)")
        cluster.call_admin("POST", f"tenants/{tenant}/compact")
    for tenant in tenants[:8]:
        for _ in range(2):
            cluster.execute_sql(tenant, INSERT_SQL)
    time.sleep(6)
    for tenant in [] if is_control else tenants[8:]:
        cluster.execute_sql(tenant, INSERT_SQL)
    started_at = time.monotonic()
    cluster.execute_sql(tenants[7], "INSERT INTO t VALUES (1)")
    duration = time.monotonic() - started_at
    if duration > 5:
        raise BugFound(f"a one-row INSERT took {duration:.1f} s")
    return f"a one-row INSERT took {duration:.1f} s"


run_case(check_write)
