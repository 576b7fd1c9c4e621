"""With a round trip of 200 ms between servers, an owner does not replace a lost peer, although a server is spare.

The `replicated` tenant stays without replication. `--control` has a round trip of 60 ms.
"""

import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import create_tenant, start_cluster
from support.links import Network

CASES = [Case(bug=372)]
RESOURCES = Resources(seconds=80)
REPLACEMENT_TIMEOUT = 45


def check_replacement(cluster: Cluster, is_control: bool) -> str:
    network = Network(cluster)
    start_cluster(cluster, 4)
    create_tenant(cluster, "app", "replicated")
    network.set_peer_links(delay_ms=30 if is_control else 100)
    time.sleep(5)
    owner, _, witness = cluster.wait_for_group("app")
    witness.stop_process()
    started_at = time.monotonic()
    while time.monotonic() < started_at + REPLACEMENT_TIMEOUT:
        cluster.execute_sql("app", "INSERT INTO t VALUES (NULL, 'paid')", via=owner)
        status = cluster.call_admin("GET", "tenants/app", via=owner)
        if status["is_replicating"] and status["witness"] not in (None, witness.node_id):
            return f"the witness was replaced after {time.monotonic() - started_at:.1f} s"
        time.sleep(0.5)
    group = {name: status[name] for name in ("owner", "standby", "witness", "is_replicating")}
    raise BugFound(
        f"expected a new witness after about 1.5 s, but after {REPLACEMENT_TIMEOUT} s the status has {group}"
    )


run_case(check_replacement)
