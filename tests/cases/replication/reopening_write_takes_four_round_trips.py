"""The write that reopens an idle tenant at the default level takes four store round trips instead of three.

Every store request takes 100 ms, and the fastest of four writes counts. `--control` uses the level `replicated`.
"""

import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS, create_tenant

CASES = [Case(bug=401, expected_failure="expected 3 store round trips")]
LATENCY_MS, EXPECTED_ROUND_TRIP_COUNT = 100, 3


def check_reopening(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2, "--first-byte-ms", LATENCY_MS)
    cluster.start_servers(3, *SMALL_SERVER_FLAGS, "--tenant-idle-timeout", "2s")
    owner, _, _ = create_tenant(cluster, "app", "replicated" if is_control else "bucket")
    round_trip_counts = []
    for _ in range(4):
        wait_until(lambda: cluster.call_admin("GET", "tenants")[0]["owner"] is None, "the closure")
        time.sleep(2)
        started_at = time.monotonic()
        cluster.execute_sql("app", "INSERT INTO t (value) VALUES ('paid')", via=owner)
        round_trip_counts.append(round((time.monotonic() - started_at) * 1000 / LATENCY_MS, 1))
    if min(round_trip_counts) >= EXPECTED_ROUND_TRIP_COUNT + 1:
        raise BugFound(f"expected {EXPECTED_ROUND_TRIP_COUNT} store round trips, got {round_trip_counts}")
    return f"the writes took {round_trip_counts} store round trips"


run_case(check_reopening)
