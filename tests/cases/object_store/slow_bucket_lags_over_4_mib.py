"""A slow but reachable bucket falls much more than 4 MiB behind a `replicated` tenant.

Trigger: the store answers every request successfully, 2 s late. One client inserts rows of 1 MB, one after
another. After 8 s all three servers lose their disks.

Expected (D5; docs/guarantees.md: "At most 4 MiB of changed pages while it is reachable, and 10 s unless it is
slow"): at most 4 MiB of acknowledged rows are lost. The check allows twice that. `--control` adds only 0.3 s.
"""

import sqlite3
import time

from harness import BugFound, Case, Cluster, run_case, wait_until

CASES = [Case(bug=126)]

FLAGS = ("--worker-threads", "2", "--takeover-timeout", "3s")
MAX_LOST_ROW_COUNT = 8


def check_lag(cluster: Cluster, is_control: bool) -> str:
    store = cluster.start_store("--no-fsync")
    servers = cluster.start_servers(3, *FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    cluster.wait_for_group("app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    wait_until(lambda: cluster.call_admin("GET", "tenants/app")["is_replicating"], "replication")
    owner = cluster.wait_for_group("app")[0]
    cluster.set_store_faults({"kind": "slow", "delay_ms": 300 if is_control else 2000})
    time.sleep(3)
    row_count, started_at = 0, time.monotonic()
    while row_count < 120 and time.monotonic() - started_at < 8:
        cluster.execute_sql("app", "INSERT INTO t VALUES (randomblob(1000000))", via=owner)
        row_count += 1
    duration = time.monotonic() - started_at
    for server in servers:
        server.process.kill()
    for server in servers:
        server.stop_process(wipe_disk=True)
    # The store still applies the uploads that it has received.
    time.sleep(4)
    store.kill()
    store.wait()
    cluster.start_store("--no-fsync")
    path = cluster.directory / "restored.sqlite"
    cluster.run_cli("restore", "app", path, "--shipped", *cluster.store_flags)
    lost_count = row_count - sqlite3.connect(path).execute("SELECT count(*) FROM t").fetchone()[0]
    summary = f"{lost_count} of {row_count} acknowledged rows of 1 MB were lost, at {row_count / duration:.0f} MB/s"
    if lost_count > MAX_LOST_ROW_COUNT:
        raise BugFound(summary)
    return summary


run_case(check_lag)
