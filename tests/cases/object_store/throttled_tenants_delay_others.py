"""Throttled tenants stop the commits of another tenant, whose requests the store does not throttle.

Trigger: one server has 40 tenants that each write once a second. The store answers SlowDown for their keys, and
not for those of tenant `healthy`. `--count N` sets the number of throttled tenants. `--control` throttles none.
Expected: `healthy` commits in about one store round trip (30 to 80 ms).
"""

import contextlib
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=203)]


def get_option(name: str, default: float) -> float:
    return float(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def check_healthy_tenant(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", "--worker-threads", "2")
    tenants = [f"limited-{index}" for index in range(int(get_option("--count", 40)))]
    commit_times = []

    def create_tenant(tenant: str) -> None:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE entries (value)")

    def run_writes(tenant: str) -> None:
        while True:
            with contextlib.suppress(RequestError):
                cluster.execute_sql(tenant, "INSERT INTO entries VALUES (1)")
                commit_times.append(time.monotonic())
            time.sleep(1)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(create_tenant, [*tenants, "healthy"]))
    for tenant in tenants:
        threading.Thread(target=run_writes, args=(tenant,), daemon=True).start()
        time.sleep(1 / len(tenants))
    if not is_control:
        fault = {"kind": "unavailable", "key_contains": "limited-", "probability": get_option("--probability", 1)}
        cluster.set_store_faults(fault)
    latencies, errors, deadline = [], [], time.monotonic() + 25
    while (started_at := time.monotonic()) < deadline:
        try:
            cluster.execute_sql("healthy", "INSERT INTO entries VALUES (1)")
        except RequestError as error:
            errors.append(error.code)
        latencies.append(time.monotonic() - started_at)
    other_count = sum(deadline - 25 < entry < deadline for entry in commit_times)
    result = (
        f"{len(latencies)} writes in 25 s, median {statistics.median(latencies):.2f} s, "
        f"maximum {max(latencies):.2f} s, errors {errors}; {other_count} commits of the other tenants"
    )
    if errors or statistics.median(latencies) > 0.2 or max(latencies) > 2:
        raise BugFound(f"expected about 450 writes of the unthrottled tenant; got {result}")
    return result


run_case(check_healthy_tenant)
