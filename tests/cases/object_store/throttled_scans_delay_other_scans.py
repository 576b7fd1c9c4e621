"""Throttled tenants' scans delay the page misses of a tenant that the store does not throttle.

Trigger: one server has lost its disk. `--count N` tenants (default 4) scan a table, and the store then answers
SlowDown for their keys only. Tenant `healthy` scans its own missing pages. `--control` throttles nothing.
`--stall` holds those requests in place of throttling them. `--probability P` selects that share of requests.
Expected: the scan of `healthy` takes about as long as in the control.
"""

import contextlib
import signal
import sys
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case

CASES = [
    Case(bug=203),
    Case(bug=203, flags="--stall"),
]

RESOURCES = Resources(cores=1, memory_gib=2)

SCAN_SQL = "SELECT count(*), sum(length(value)) FROM entries"


def get_option(name: str, default: float) -> float:
    return float(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def check_healthy_tenant(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1", "--worker-threads", "2")
    tenants = [f"limited-{index}" for index in range(int(get_option("--count", 4)))]
    for tenant in [*tenants, "healthy"]:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(
            tenant,
            "CREATE TABLE entries (value)",
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 60000) "
            "INSERT INTO entries SELECT randomblob(900) FROM n",
        )
    server.stop_process(signal.SIGTERM, wipe_disk=True)
    cluster.start_server("s1", "--worker-threads", "2")

    def run_scans(tenant: str) -> None:
        while True:
            with contextlib.suppress(RequestError):
                cluster.execute_sql(tenant, SCAN_SQL)
            time.sleep(1)

    for tenant in tenants:
        cluster.execute_sql(tenant, "SELECT 1 FROM entries LIMIT 1")
    for tenant in tenants:
        threading.Thread(target=run_scans, args=(tenant,), daemon=True).start()
    time.sleep(get_option("--delay", 0.15))
    if not is_control:
        kind, probability = "stall" if "--stall" in sys.argv else "unavailable", get_option("--probability", 1)
        cluster.set_store_faults({"kind": kind, "key_contains": "limited-", "probability": probability})
    time.sleep(1)
    started_at = time.monotonic()
    try:
        result = cluster.execute_sql("healthy", SCAN_SQL)
    except RequestError as error:
        result = error
    duration = time.monotonic() - started_at
    if result != [(60000, 54000000)] or duration > 6:
        raise BugFound(f"expected the unthrottled tenant's scan to take under 6 s; got {result} after {duration:.1f} s")
    return f"{result} after {duration:.1f} s"


run_case(check_healthy_tenant)
