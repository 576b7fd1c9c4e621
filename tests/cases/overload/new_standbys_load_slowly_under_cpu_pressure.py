"""After a rack loss on servers with late timers, most lost tenants have no loaded standby 20 s later.

Six servers, each a rack, hold 360 tenants of 200 MB, and use under half of four cores. Each is stopped for 40% of
the time, 25 ms at once on average, as by a hypervisor. The new owners have the working sets, so the standbys need no store.
Expected: 80% of the lost tenants have a loaded standby within 20 s. `--control` stops no server before the loss.
`--no-fill` caps the fills at 10 kB/s, which shows that they are not the cause.
"""

import os
import sys
import time

from harness import STORE_URL, BugFound, Case, Cluster, Resources, run_case, send_request
from support.traffic import (
    ALL_CPUS,
    Traffic,
    create_forks,
    import_template,
    list_statuses,
    read_cpu_seconds,
    read_metrics,
    set_process_affinity,
    start_pinned_server,
    start_stalls,
    sum_series,
    wait_for_servers,
)

CASES = [
    Case(bug=366, excluded="It measures rates, and needs a quiet machine"),
    Case(bug=366, flags="--no-fill", excluded="It measures rates, and needs a quiet machine"),
]
RESOURCES = Resources(seconds=90, cores=4, memory_gib=10)

ISSUE_COUNT, TENANT_COUNT, RATE, LOAD_TIMEOUT = 200_000, 360, 500, 20


def check_standby_loads(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--prefix-reads-per-s", 0, "--total-mb-per-s", 100_000)
    import_template(cluster, ISSUE_COUNT)
    flags = ["--worker-threads", 2, *(["--fill-mb-per-s", 0.01] if "--no-fill" in sys.argv else [])]
    servers = [start_pinned_server(cluster, f"s{index}", ALL_CPUS, *flags) for index in range(6)]
    wait_for_servers(cluster, servers)
    statuses = create_forks(cluster, TENANT_COUNT, ISSUE_COUNT)
    survivors = servers[1:]
    for server in servers:
        set_process_affinity(server.process.pid, ALL_CPUS[:4])
    os.sched_setaffinity(0, ALL_CPUS[4:] or ALL_CPUS)
    for server in [] if is_control else survivors:
        start_stalls(cluster, server, stall_seconds=0.025, share=0.4)
    traffic = Traffic(cluster, statuses, ISSUE_COUNT, RATE)
    time.sleep(5)

    lost_tenants = {name for name, status in list_statuses(cluster).items() if status.get("owner") == "s0"}
    send_request("PUT", f"{STORE_URL}/_egress", {"total_mb_per_s": 0.7 * len(lost_tenants)})
    initial_metrics, initial_cpu_seconds = read_metrics(survivors), read_cpu_seconds(survivors)
    traffic.lost_node_ids, traffic.cold_tenants, loss_time = {"s0"}, lost_tenants, time.monotonic()
    servers[0].stop_process()
    loaded_count = 0
    while loaded_count < 0.8 * len(lost_tenants) and time.monotonic() < loss_time + LOAD_TIMEOUT:
        time.sleep(2)
        statuses = list_statuses(cluster)
        loaded_count = sum(bool(statuses[tenant].get("standby")) for tenant in lost_tenants)
    seconds, metrics = time.monotonic() - loss_time, read_metrics(survivors) - initial_metrics
    cpu_share = (read_cpu_seconds(survivors) - initial_cpu_seconds) / seconds / 4
    traffic.stop_traffic()

    if wrong_answer := traffic.find_wrong_answer():
        raise BugFound(f"wrong answer: {wrong_answer}")
    fill_mb, maintenance_mb = (sum_series(metrics, "store_read_bytes", lane) / 1e6 for lane in ("fill", "maintenance"))
    summary = (
        f"{loaded_count} of {len(lost_tenants)} after {seconds:.0f} s, at {cpu_share:.0%} CPU; MB from the store: "
        f"{fill_mb:.0f} for fills, {maintenance_mb:.0f} for working sets; "
        f"MB sent to standbys: {sum_series(metrics, 'working_set_sent') / 1e6:.0f}"
    )
    if loaded_count < 0.8 * len(lost_tenants):
        raise BugFound(f"expected a loaded standby for 80% of the lost tenants; got {summary}")
    return summary


run_case(check_standby_loads)
