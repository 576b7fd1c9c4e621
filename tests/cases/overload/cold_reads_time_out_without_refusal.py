"""Reads of missing pages exceed a server's only core. Most wait until their deadline of 5 s, and none is refused.

40 tenants of 100 MB have paused fills, as the tenants of a lost server have incomplete files. Each request lists
20 rows on 20 missing pages. The rate is three times the one that would fill the core. The store has no limit.
Expected: under 5% of the requests reach their deadline; the excess gets `OVERLOADED`. `--control` uses half of the core.
"""

import os
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.traffic import (
    ALL_CPUS,
    Traffic,
    describe_results,
    get_percentile,
    import_template,
    list_statuses,
    read_cpu_seconds,
    read_log_events,
    run_parallel,
    start_pinned_server,
    wait_for_servers,
)

CASES = [Case(bug=362, excluded="It measures rates, and needs a quiet machine")]
RESOURCES = Resources(seconds=50, cores=2, memory_gib=2)

ISSUE_COUNT, TENANT_COUNT, CALIBRATION_RATE = 100_000, 40, 60


def check_refusals(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--prefix-reads-per-s", 0)
    import_template(cluster, ISSUE_COUNT)
    server = start_pinned_server(cluster, "a", ALL_CPUS[:1])
    wait_for_servers(cluster, [server])
    tenants = [f"t{index}" for index in range(TENANT_COUNT)]

    def create_fork(tenant: str) -> None:
        cluster.call_admin("PUT", f"tenants/{tenant}", {"seed": {"tenant": "template"}})
        cluster.call_admin("POST", f"tenants/{tenant}/fill/pause")

    run_parallel(create_fork, tenants)
    statuses = list_statuses(cluster)
    os.sched_setaffinity(0, ALL_CPUS[1:])
    traffic = Traffic(
        cluster, {name: statuses[name] for name in tenants}, ISSUE_COUNT, CALIBRATION_RATE, weights=(0, 1, 0)
    )
    traffic.cold_tenants = set(tenants)
    time.sleep(3)
    initial_cpu_seconds = read_cpu_seconds([server])
    time.sleep(3)
    full_rate = CALIBRATION_RATE * 3 / (read_cpu_seconds([server]) - initial_cpu_seconds)
    traffic.rate, start_time = full_rate * (0.5 if is_control else 3), time.monotonic()
    time.sleep(20)
    traffic.stop_traffic()

    if wrong_answer := traffic.find_wrong_answer():
        raise BugFound(f"wrong answer: {wrong_answer}")
    results = traffic.select_results(start_time + 8, start_time + 20)
    events = read_log_events([server], "slow request")
    phases = {
        name: round(get_percentile((event[name] for event in events), 50)) for name in ("total_ms", "run_ahead_ms")
    }
    summary = f"at {traffic.rate:.0f} a second: {describe_results(results)}; medians of the slow request log: {phases}"
    if sum(result.code == "timeout" for result in results) >= 0.05 * len(results):
        raise BugFound(f"expected under 5% of the requests to time out; got, {summary}")
    return summary


run_case(check_refusals)
