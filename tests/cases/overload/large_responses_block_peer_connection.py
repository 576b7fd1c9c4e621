"""Large responses share the peer connections with other tenants' acknowledgements.

Each server's replies to its peers are limited to `--megabits N` a second. `--readers N` clients of each
other server's tenant read 30 MB at a time through s1. `--control` omits those reads.
`--requests` sends requests of 7 MB instead, and limits the requests to each server.
`--latency` also requires the other tenants' requests to take at most `MAX_SECONDS`.
"""

import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [
    Case(bug=257, flags="--megabits 100"),
    Case(bug=257, flags="--megabits 100 --requests --readers 4 --latency"),
]

RESOURCES = Resources(seconds=90, memory_gib=3)

MAX_SECONDS = 2
IS_REQUEST_LARGE = "--requests" in sys.argv
LARGE_STATEMENTS = (
    ["SELECT 1 -- " + "x" * 700_000] * 10
    if IS_REQUEST_LARGE
    else ["SELECT hex(zeroblob(5000000)) FROM (VALUES (1), (2), (3))"]
)


def get_option(name, default):
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def limit_peer_links(servers, megabits_per_second):
    host_field, port_field = ("dst", "dport") if IS_REQUEST_LARGE else ("src", "sport")
    commands = ["ip link set lo mtu 9000", "tc qdisc add dev lo root handle 1: htb"]
    for server in servers:
        class_id, source = f"1:{server.index}", f"match ip {host_field} {server.host} match ip {port_field} 8081 0xffff"
        commands += [
            f"tc class add dev lo parent 1: classid {class_id} htb rate {megabits_per_second}mbit quantum 60000",
            f"tc qdisc add dev lo parent {class_id} bfifo limit {megabits_per_second * 2500}",
            f"tc filter add dev lo protocol ip parent 1: u32 {source} flowid {class_id}",
        ]
    for command in commands:
        subprocess.run(command.split(), check=True)


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(3, "--worker-threads", "4", "--wal-size", "8MiB")
    owned_tenants = {server.node_id: [] for server in servers}
    for tenant in (f"tenant{index}" for index in range(9)):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t (value)")
        owned_tenants[cluster.wait_for_group(tenant)[0].node_id].append(tenant)
    small_tenants = {"replicated": owned_tenants["s1"][0], "bucket": owned_tenants["s1"][1]}
    small_tenants["forwarded"] = owned_tenants["s2"][1]
    cluster.call_admin("PATCH", f"tenants/{small_tenants['replicated']}", {"durability": "replicated"})
    time.sleep(3)
    limit_peer_links(servers, get_option("--megabits", 1000))
    errors, max_seconds, stopped = [], Counter(), threading.Event()

    def measure_request(label, tenant, *statements):
        start = time.monotonic()
        try:
            cluster.execute_sql(tenant, *statements, via=servers[0])
        except RequestError as error:
            errors.append(f"{label} {error.code}")
        max_seconds[label] = max(max_seconds[label], round(time.monotonic() - start, 1))

    def send_large_reads(tenant):
        while not stopped.is_set():
            measure_request("large", tenant, *LARGE_STATEMENTS)

    with ThreadPoolExecutor(400) as pool:
        for node_id in ["s2", "s3"] * (0 if is_control else get_option("--readers", 8)):
            pool.submit(send_large_reads, owned_tenants[node_id][0])
        for _ in range(60):
            for label, tenant in small_tenants.items():
                pool.submit(measure_request, f"{label} write", tenant, "INSERT INTO t VALUES (1)")
                pool.submit(measure_request, f"{label} read", tenant, "SELECT count(*) FROM t")
            time.sleep(0.5)
        stopped.set()
    summary = f"errors {dict(Counter(errors))}, slowest requests in s {dict(max_seconds)}"
    if any(not error.startswith("large") for error in errors):
        raise BugFound(f"expected no error for the other tenants; got {summary}")
    is_delayed = any(seconds > MAX_SECONDS for label, seconds in max_seconds.items() if label != "large")
    if "--latency" in sys.argv and is_delayed:
        raise BugFound(f"expected the other tenants' requests within {MAX_SECONDS} s; got {summary}")
    return summary


run_case(run_scenario)
