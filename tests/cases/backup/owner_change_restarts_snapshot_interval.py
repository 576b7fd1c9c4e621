"""A tenant whose owner restarts more often than `--snapshot-interval` never gets a periodic snapshot.

Trigger: the interval is 10 s in place of 7 days. The tenant takes small writes for 45 s, and its owner is restarted
with SIGTERM every 6 s, as by a deployment twice a week.

Expected (O13, B3): at least 3 snapshots.
`--control` restarts nothing.
"""

import re
import signal
import time

from harness import BugFound, Case, Cluster, Resources, Server, run_case, send_request

CASES = [Case(bug=97)]

RESOURCES = Resources(seconds=60)

FLAGS = ("--snapshot-interval", "10s")


def read_snapshot_bytes(server: Server) -> int:
    metrics = send_request("GET", f"{server.url}/metrics")[1]
    match = re.search(r'pagefill_compaction_bytes_total\{kind="snapshot"\} (\d+)', metrics)
    return int(match[1]) if match else 0


def check_snapshots(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--first-byte-ms", "1-5")
    servers = cluster.start_servers(3, *FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    snapshot_bytes, write_count, deadline = 0, 0, time.monotonic() + 45
    while time.monotonic() < deadline:
        restart_at = time.monotonic() + 6
        while time.monotonic() < restart_at:
            cluster.execute_sql("app", "INSERT INTO t VALUES (1)")
            write_count += 1
            time.sleep(0.1)
        if not is_control:
            owner = cluster.servers[cluster.call_admin("GET", "tenants/app")["owner"]]
            snapshot_bytes += read_snapshot_bytes(owner)
            owner.stop_process(signal.SIGTERM)
            cluster.start_server(owner.node_id, *FLAGS)
    snapshot_bytes += sum(map(read_snapshot_bytes, servers))
    summary = f"{snapshot_bytes} bytes of snapshots after {write_count} writes in 45 s with --snapshot-interval 10s"
    if snapshot_bytes == 0:
        raise BugFound(summary)
    return summary


run_case(check_snapshots)
