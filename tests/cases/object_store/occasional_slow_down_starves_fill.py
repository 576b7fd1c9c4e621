"""If the store answers 2% of GETs with 503 SlowDown, fills stop or crawl on an otherwise idle store.

Trigger: 3 servers open 12 tenants of 90 MB from the bucket. Nine get 200 point requests a second in all,
and three are idle. 2% of GETs get SlowDown, whatever the request rate, which stays near 60 a second.

Expected: fills "switch to fewer and larger reads" and keep using the link (docs/bucket.md, Request rates),
so the three idle tenants are complete within 90 s.
Control: the same 2% get 500 InternalError. The fills then take a few seconds.
"""

import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.load import Load

CASES = [Case(bug=70)]

RESOURCES = Resources(seconds=50, cores=2, memory_gib=3)

ROW_COUNT = 200_000
TIMEOUT_SECONDS = 90


def fill_tenants(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", 2)
    cluster.call_admin("PUT", "tenants/seed")
    rows = f"WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < {ROW_COUNT})"
    cluster.execute_sql(
        "seed",
        "CREATE TABLE t(id INTEGER PRIMARY KEY, n, body)",
        f"{rows} INSERT INTO t SELECT x, 0, randomblob(400) FROM c",
    )
    cluster.call_admin("POST", "tenants/seed/snapshot")
    busy_tenants, idle_tenants = [f"t{index}" for index in range(9)], [f"i{index}" for index in range(3)]
    for tenant in busy_tenants + idle_tenants:
        cluster.run_cli("fork", "seed", tenant, *cluster.store_flags)
    cluster.set_store_faults(
        {"kind": "internal_error" if is_control else "unavailable", "probability": 0.02, "method": "GET"}
    )
    load = Load(cluster, busy_tenants, 200, row_count=ROW_COUNT)
    time.sleep(5)
    for tenant in idle_tenants:
        cluster.execute_sql(tenant, "SELECT n FROM t WHERE id = 1")
    started_at, samples = time.monotonic(), []
    while time.monotonic() - started_at < TIMEOUT_SECONDS:
        time.sleep(10)
        statuses = [cluster.call_admin("GET", f"tenants/{tenant}") for tenant in idle_tenants]
        samples.append([status["missing_page_count"] for status in statuses])
        if not any(samples[-1]):
            return f"complete after {time.monotonic() - started_at:.0f} s; {load.count_results(1000)}"
    raise BugFound(
        f"expected complete files within {TIMEOUT_SECONDS} s; missing pages of the idle tenants every 10 s: {samples}; "
        f"fill_error: {[status['fill_error'] for status in statuses]}"
    )


run_case(fill_tenants)
