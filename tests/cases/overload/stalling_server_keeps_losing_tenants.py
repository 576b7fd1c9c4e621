"""Three of 12 servers stall again and again, never for over 300 ms. Standbys keep taking their tenants over.

240 tenants get 200 requests a second, a fifth of them writes, through the other servers. The three lose 10% of their
time, 60 ms at once on average. Expected: once that has lasted 10 s, at most two failovers in the next 40 s.
`--control` stalls no server. `--takeover-timeout=400ms` passes that flag to the servers.
"""

import collections
import random
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.load import Load
from support.traffic import (
    ALL_CPUS,
    get_typed_option,
    read_log_events,
    run_parallel,
    start_pinned_server,
    start_stalls,
    wait_for_groups,
    wait_for_servers,
)

CASES = [Case(bug=367, excluded="It measures rates, and needs a quiet machine")]
RESOURCES = Resources(seconds=70, cores=1, memory_gib=2)

TENANTS = [f"t{index}" for index in range(240)]


def check_failovers(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    takeover_timeout = get_typed_option("takeover-timeout", "")
    flags = ["--worker-threads", 1, *(["--takeover-timeout", takeover_timeout] if takeover_timeout else [])]
    servers = [
        start_pinned_server(cluster, f"s{index}", ALL_CPUS, *flags, rack=f"r{index // 3}") for index in range(12)
    ]
    wait_for_servers(cluster, servers)

    def create_tenant(tenant: str) -> None:
        server = random.choice(servers)
        cluster.call_admin("PUT", f"tenants/{tenant}", via=server)
        cluster.execute_sql(
            tenant, "CREATE TABLE t (id INTEGER PRIMARY KEY, n)", "INSERT INTO t VALUES (1, 0)", via=server
        )

    def list_failovers() -> dict[tuple[str, str], dict]:
        events = read_log_events(servers, "now the owner")
        return {(event["tenant"], event["epoch"]): event for event in events if "Demand" in event["cause"]}

    run_parallel(create_tenant, TENANTS)
    wait_for_groups(cluster, TENANTS)
    stalling_servers = servers[0:9:3]
    load = Load(cluster, TENANTS, rate=200, write_share=0.2, row_count=1)
    load.excluded_servers = {server.node_id for server in stalling_servers}
    for server in [] if is_control else stalling_servers:
        start_stalls(cluster, server, stall_seconds=0.06, share=0.1)
    time.sleep(10)
    earlier_failovers = list_failovers()
    time.sleep(40)
    load.stop()
    failovers = [event for key, event in list_failovers().items() if key not in earlier_failovers]
    counts = collections.Counter((event.get("previous_owner"), event["cause"]) for event in failovers)
    summary = f"{len(failovers)} failovers to {len({event['node_id'] for event in failovers})} servers: {dict(counts)}"
    if len(failovers) > 2:
        raise BugFound(f"expected at most 2 failovers from live servers; got {summary}; {load.describe_results(40)}")
    return f"{summary}; {load.describe_results(40)}"


run_case(check_failovers)
