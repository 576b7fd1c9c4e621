"""With the write-ahead logs of both peers stalled, a `replicated` tenant's commits never go to the bucket.

Trigger: `fdatasync` of the write-ahead log blocks on the standby and the witness. All servers, links and
the store work. The tenant gets only writes.

Expected: commits go to the bucket while peers are slow, after 20 ms (docs/architecture.md).
`--control` stalls only the witness.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import create_replicated_tenant, wait_for_members
from support.disk import build_stall_environment, get_stall_flag_path

CASES = [Case(bug=68)]


def run_writes(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = [
        cluster.start_server(node_id, "--worker-threads", 2, environment=build_stall_environment(cluster, node_id))
        for node_id in ("s1", "s2", "s3", "s4", "s5")
    ]
    wait_for_members(cluster, servers)
    owner, standby, witness = create_replicated_tenant(cluster, "app", "CREATE TABLE t(v)")
    cluster.execute_sql("app", "INSERT INTO t VALUES (0)")
    cluster.call_admin("POST", "tenants/app/checkpoint")
    time.sleep(3)
    for peer in [witness] if is_control else [standby, witness]:
        get_stall_flag_path(cluster, peer.node_id).touch()
    outcomes, started_at = [], time.monotonic()
    for index in range(8):
        try:
            cluster.execute_sql("app", f"INSERT INTO t VALUES ({index})", via=owner)
            outcome = "ok"
        except RequestError as error:
            outcome = str(error)
        outcomes.append((round(time.monotonic() - started_at, 1), outcome))
        time.sleep(3)
    if any(outcome != "ok" for _, outcome in outcomes):
        raise BugFound(f"expected 8 acknowledged writes; (seconds, outcome): {outcomes}")
    return str(outcomes)


run_case(run_writes)
