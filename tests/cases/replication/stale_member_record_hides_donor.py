"""A stale member record hides a running server's intact log, and `accept-data-loss` then discards its commits.

Trigger: all three servers of a `replicated` tenant crash with unshipped commits, and two lose their disks.
The third restarts several times. The store applies a timed-out registration write of its short-lived
processes late, after the last process has deleted the earlier records of its node id. A stale record must
sort before the live one, which is a matter of random incarnations, so the restarts repeat until one does.

Expected: `accept-data-loss` gives up nothing, as one of the tenant's servers is up with its disk. `--control` leaves the late writes out.
"""

import re

from harness import STORE_URL, BugFound, Case, Cluster, Server, run_case, send_request, wait_until
from support.cluster import create_replicated_tenant

CASES = [Case(bug=8)]

ROW_COUNT = 20
# An attempt takes about 13 s, and succeeds with the probability 2/3.
MAX_ATTEMPT_COUNT = 20


def list_incarnations(server: Server) -> list[str]:
    listing = send_request("GET", f"{STORE_URL}/pagefill?list-type=2&prefix=nodes/")[1]
    return re.findall(rf"<Key>nodes/([0-9a-f]+)/{server.node_id},", listing)


def restart_repeatedly(cluster: Cluster, server: Server, is_control: bool) -> bool:
    """Leave `server` running. Return whether a stale record of it sorts first."""
    stale_incarnations = []
    for delay_ms in (9000, 7000):
        fault = {
            "kind": "apply_late",
            "delay_ms": delay_ms,
            "client": server.node_id,
            "key_contains": "nodes/",
            "method": "PUT",
            "count": 1,
        }
        cluster.set_store_faults(*[] if is_control else [fault])
        cluster.start_server(server.node_id).stop_process()
        stale_incarnations += list_incarnations(server)
    # The late writes land during this slow start.
    cluster.set_store_faults({"kind": "slow", "delay_ms": 5000, "client": server.node_id, "key_contains": "wal/"})
    cluster.start_server(server.node_id)
    cluster.set_store_faults()
    return min(list_incarnations(server)) in stale_incarnations


def run_restarts(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", 2)
    owner, standby, survivor = create_replicated_tenant(cluster, "app", "CREATE TABLE t(v)")
    cluster.execute_sql("app", "INSERT INTO t VALUES (0)")
    cluster.call_admin("POST", "tenants/app/checkpoint")
    for value in range(1, ROW_COUNT):
        cluster.execute_sql("app", f"INSERT INTO t VALUES ({value})")
    for server in (owner, standby, survivor):
        server.process.kill()
    for server in (owner, standby, survivor):
        server.stop_process(wipe_disk=server is not survivor)

    for attempt_index in range(MAX_ATTEMPT_COUNT):
        if restart_repeatedly(cluster, survivor, is_control) or is_control:
            break
        survivor.stop_process()
    else:
        raise RuntimeError(f"no stale record sorted first in {MAX_ATTEMPT_COUNT} attempts")
    for server in (owner, standby):
        cluster.start_server(server.node_id)

    def count_rows() -> int:
        return cluster.execute_sql("app", "SELECT count(*) FROM t", via=owner)[0][0]

    # One log decides only with an operator's consent.
    cluster.call_admin("POST", "tenants/app/accept-data-loss", via=owner)
    row_count = wait_until(count_rows, "the tenant", 25)
    if row_count != ROW_COUNT:
        raise BugFound(f"expected {ROW_COUNT} rows, got {row_count}")
    return f"{row_count} rows after {attempt_index + 1} attempts"


run_case(run_restarts)
