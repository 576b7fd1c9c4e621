"""`pagefill drain` exits with 0 for a server that holds the only copy of a `replicated` tenant's commits.

The owner and the standby are lost with their disks, which D4 tolerates. The operator then retires the witness
as docs/operations.md says (`drain`, then SIGTERM) and discards its disk. Expected: `drain` fails, or returns
once the commits are in the bucket. `--restarted` loses no disk: all three members restart after a power
loss and are retired at once. `--control` sends one write before the drain, which replaces the group.
"""

import signal
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [
    Case(bug=102),
    Case(bug=102, flags="--restarted"),
]

ROW_COUNT = 5


def run_drain_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(6, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE events (id)", "CREATE TABLE probes (id)")
    cluster.call_admin("PATCH", "tenants/acme", {"durability": "replicated"})
    cluster.execute_sql("acme", "INSERT INTO probes VALUES (0)")
    time.sleep(3)
    group = cluster.wait_for_group("acme")
    router = next(server for server in cluster.servers.values() if server not in group)
    cluster.call_admin("POST", "tenants/acme/compact")
    for row_id in range(ROW_COUNT):
        cluster.execute_sql("acme", f"INSERT INTO events VALUES ({row_id})")
    is_restarted = "--restarted" in sys.argv
    failed_servers = group if is_restarted else group[:2]
    for server in failed_servers:
        server.process.kill()
    for server in failed_servers:
        server.stop_process(wipe_disk=not is_restarted)
    if is_restarted:
        for server in group:
            cluster.start_server(server.node_id, wait=False)
    time.sleep(3 if is_restarted else 10)
    if is_control:
        cluster.execute_sql("acme", "INSERT INTO probes VALUES (1)", via=router)
    for server in group if is_restarted else group[2:]:
        result = cluster.run_cli("drain", server.node_id, "--url", server.url, check=False)
        if result.returncode != 0:
            return f"drain refused: {result.stderr}"
        server.stop_process(signal.SIGTERM, wipe_disk=True)
    try:
        rows = cluster.execute_sql("acme", "SELECT id FROM events", via=router)
    except RequestError as error:
        cluster.run_cli("accept-data-loss", "acme", "--yes", "--url", router.url)
        rows = cluster.execute_sql("acme", "SELECT id FROM events", via=router)
        raise BugFound(
            f"every drain exited with 0; expected {ROW_COUNT} rows, got {error.code}, "
            f"and {len(rows)} rows after accept-data-loss"
        ) from error
    if len(rows) != ROW_COUNT:
        raise BugFound(f"expected {ROW_COUNT} rows, got {len(rows)}")
    return f"{len(rows)} rows"


run_case(run_drain_case)
