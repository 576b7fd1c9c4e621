"""A tenant that closes between its writes never gets the snapshot of `--snapshot-interval`.

Trigger: each opening is shorter than the owner's first check of the snapshot's age, which follows after 5 to 15
minutes by default, while the tenant closes after 5. Here the interval is 32 s, so the check follows after 4 to 12 s,
and the idle timeout is 1 s. `--control` keeps the tenant open.
"""

import re
import time

from harness import BugFound, Case, Cluster, Resources, Server, run_case, send_request
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=402, expected_failure=".")]
RESOURCES = Resources(seconds=90)

INTERVAL_SECONDS = 32
WRITE_COUNT = 13
WRITE_INTERVAL_SECONDS = 6


def read_snapshot_bytes(server: Server) -> int:
    metrics = send_request("GET", f"{server.url}/metrics")[1]
    match = re.search(r'pagefill_compaction_bytes_total\{kind="snapshot"\} (\d+)', metrics)
    return int(match[1]) if match else 0


def check_snapshots(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    flags = ["--snapshot-interval", f"{INTERVAL_SECONDS}s", "--tenant-idle-timeout", "1h" if is_control else "1s"]
    servers = cluster.start_servers(3, *SMALL_SERVER_FLAGS, *flags)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    for write_index in range(WRITE_COUNT):
        cluster.execute_sql("app", "INSERT INTO t VALUES (1)")
        time.sleep(WRITE_INTERVAL_SECONDS)
        if sum(map(read_snapshot_bytes, servers)) > 0:
            return f"a snapshot followed write {write_index + 1}"
    duration = WRITE_COUNT * WRITE_INTERVAL_SECONDS
    raise BugFound(f"expected a snapshot every {INTERVAL_SECONDS} s, got none in {duration} s of writes")


run_case(check_snapshots)
