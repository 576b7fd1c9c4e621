"""The bucket stays behind an idle `replicated` tenant for longer than 10 s after its owner and standby die.

Trigger: both are killed 8 s after the first unshipped commit, and no client sends a request afterwards. The store is
reachable throughout, and the witness holds the only copy. `--owner-only` leaves the standby running, and passes.

Expected (docs/guarantees.md): the bucket is at most 10 s behind while it is reachable; 2 s are allowed on top.
`--control` kills no server.
"""

import sys
import time

from harness import BugFound, Case, Cluster, run_case
from support.backup import count_restored_rows
from support.cluster import SERVER_FLAGS, create_replicated_tenant
from support.processes import kill_servers
from support.sql import insert_rows

CASES = [Case(bug=73)]

MAX_LAG_SECONDS = 12


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(5, *SERVER_FLAGS)
    group = create_replicated_tenant(cluster, "app", "CREATE TABLE t(v)")
    time.sleep(3)
    insert_rows(cluster, "app", 1, group[0])
    cluster.call_admin("POST", "tenants/app/checkpoint")
    insert_rows(cluster, "app", 19, group[0])
    acknowledged_at = time.monotonic()
    time.sleep(8)
    assert count_restored_rows(cluster, "app", "--shipped") != 20
    if not is_control:
        kill_servers(group[: 1 if "--owner-only" in sys.argv else 2])
    lag = 0.0
    while lag < 90:
        checked_at = time.monotonic()
        if count_restored_rows(cluster, "app", "--shipped") == 20:
            break
        lag = checked_at - acknowledged_at
    if lag > MAX_LAG_SECONDS:
        raise BugFound(
            f"expected a lag of at most 10 s; the bucket lacked commits {lag:.1f} s after their acknowledgement"
        )
    return f"the bucket last lacked commits {lag:.1f} s after their acknowledgement"


run_case(run_scenario)
