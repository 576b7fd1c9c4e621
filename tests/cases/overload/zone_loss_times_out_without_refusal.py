"""One of three zones is lost at up to 65% CPU. Its tenants' requests time out after 5 s, and almost none is refused.

Each zone has two servers on one core. 120 tenants of 100 MB get 40% reads, 40% lists and 20% writes. The lost
tenants then draw new keys. Expected: under 5% of their requests time out in seconds 5 to 25; the excess gets
`OVERLOADED`. `--control` loses the zone at a third of that rate. It needs five CPUs.
"""

import os
import time

from harness import STORE_URL, BugFound, Case, Cluster, Resources, run_case, send_request
from support.traffic import (
    ALL_CPUS,
    Traffic,
    create_forks,
    describe_results,
    get_percentile,
    import_template,
    list_statuses,
    read_cpu_seconds,
    read_log_events,
    read_metrics,
    set_process_affinity,
    start_pinned_server,
    sum_series,
    wait_for_servers,
)

CASES = [Case(bug=362, excluded="It measures rates, and needs a quiet machine")]
RESOURCES = Resources(seconds=90, cores=5, memory_gib=6)

ISSUE_COUNT, TENANT_COUNT, CPU_SHARE = 100_000, 120, 0.65
# One Python process cannot send much more.
MAX_RATE = 1400


def check_zone_loss(cluster: Cluster, is_control: bool) -> str:
    store = cluster.start_store("--no-fsync", "--prefix-reads-per-s", 0, "--total-mb-per-s", 100_000)
    import_template(cluster, ISSUE_COUNT)
    servers = [
        start_pinned_server(cluster, f"s{index}", ALL_CPUS[:4], "--zone", f"z{index // 2}", "--worker-threads", 2)
        for index in range(6)
    ]
    wait_for_servers(cluster, servers)
    statuses = create_forks(cluster, TENANT_COUNT, ISSUE_COUNT)
    for index, server in enumerate(servers):
        set_process_affinity(server.process.pid, [ALL_CPUS[index // 2]])
    set_process_affinity(store.pid, ALL_CPUS[3:])
    os.sched_setaffinity(0, ALL_CPUS[3:])
    traffic = Traffic(cluster, statuses, ISSUE_COUNT, 800)
    for step in range(7):
        initial_cpu_seconds = read_cpu_seconds(servers)
        time.sleep(2)
        cpu_share = (read_cpu_seconds(servers) - initial_cpu_seconds) / 2 / 3
        if 0 < step < 6:
            traffic.rate = min(traffic.rate * min(CPU_SHARE / cpu_share, 1.5), MAX_RATE)
    traffic.rate /= 3 if is_control else 1

    statuses, lost_node_ids, survivors = list_statuses(cluster), {"s0", "s1"}, servers[2:]
    lost_tenants = {tenant for tenant in traffic.tenants if statuses[tenant]["owner"] in lost_node_ids}
    send_request("PUT", f"{STORE_URL}/_egress", {"total_mb_per_s": 0.7 * len(lost_tenants)})
    traffic.lost_node_ids, traffic.cold_tenants, loss_time = lost_node_ids, lost_tenants, time.monotonic()
    for server in servers[:2]:
        server.process.kill()
    time.sleep(25)
    traffic.stop_traffic()

    refusal_count = sum_series(read_metrics(survivors), "refused_requests_total")
    events = [event for event in read_log_events(survivors, "slow request") if event["total_ms"] > 3000]
    names = ("total_ms", "before_sql_ms", "run_ahead_ms", "page_wait_ms", "gate_ms")
    phases = {name: round(get_percentile((event[name] for event in events), 50)) for name in names}
    if wrong_answer := traffic.find_wrong_answer():
        raise BugFound(f"wrong answer: {wrong_answer}")
    results = traffic.select_results(loss_time + 5, loss_time + 25, lost_tenants)
    other_results = traffic.select_results(loss_time + 5, loss_time + 25, set(traffic.tenants) - lost_tenants)
    summary = (
        f"{len(lost_tenants)} lost tenants: {describe_results(results)}; others: {describe_results(other_results)}; "
        f"{refusal_count:.0f} refusals; rate {traffic.rate:.0f}, calibrated at {cpu_share:.0%} CPU; "
        f"medians of logged requests over 3 s: {phases}"
    )
    if sum(result.code == "timeout" for result in results) >= 0.05 * len(results):
        raise BugFound(f"expected under 5% of the lost tenants' requests to time out; got {summary}")
    return summary


run_case(check_zone_loss)
