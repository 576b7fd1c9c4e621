"""A restore in place does not count as activity, so the idle closure ends its epoch and it fails with UNAVAILABLE.

Trigger: the application is stopped, and the restore lasts longer than the rest of `--tenant-idle-timeout`. Slow reads
of old log records stand for the long history of a busy tenant. `--control` sends a query each second meanwhile.
"""

import threading
import time

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant

CASES = [Case(bug=386, expected_failure=".")]

ATTEMPT_COUNT = 2
LOG_READ_DELAY_MS = 2500


def check_restore(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_servers(3, *SMALL_SERVER_FLAGS, "--tenant-idle-timeout", "10s")[0]
    create_tenant(cluster, "app")
    # Each change of the level begins an epoch, and a replay reads one epoch in each round trip.
    while (status := cluster.call_admin("GET", "tenants/app"))["epoch"] < 12:
        level = "replicated" if status["durability"] == "bucket" else "bucket"
        cluster.call_admin("PATCH", "tenants/app", {"durability": level})
    cluster.execute_sql("app", "INSERT INTO t VALUES (1, 'paid')")
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    cluster.execute_sql("app", "DELETE FROM t")
    cluster.call_admin("POST", "tenants/app/snapshot")
    cluster.set_store_faults(
        {"kind": "slow", "delay_ms": LOG_READ_DELAY_MS, "method": "GET", "key_contains": "app/log/0000000"}
    )
    has_finished = threading.Event()

    def send_queries() -> None:
        while not has_finished.wait(1):
            cluster.execute_sql("app", "SELECT count(*) FROM t")

    if is_control:
        threading.Thread(target=send_queries, daemon=True).start()
    errors = []
    for _ in range(ATTEMPT_COUNT):
        start_time = time.monotonic()
        result = cluster.run_cli("restore-in-place", "app", "--txid", txid, "--url", server.url, check=False)
        duration = time.monotonic() - start_time
        if result.returncode == 0:
            break
        errors.append(f"after {duration:.0f} s: {result.stderr.strip()}")
    has_finished.set()
    if errors:
        raise BugFound(f"expected the restore to succeed; {len(errors)} of {ATTEMPT_COUNT} attempts failed: {errors}")
    if (rows := cluster.execute_sql("app", "SELECT value FROM t")) != [("paid",)]:
        raise BugFound(f"expected the restored row, got {rows}")
    return f"restored in {duration:.0f} s"


run_case(check_restore)
