"""A `replicated` tenant whose uploads saturate the link to a working store runs far ahead of the bucket.

Trigger: each server's link to the store has 1 MB/s. Eight clients insert rows of 1 MB. After 30 s all three servers
lose their disks.

Expected (D5; docs/guarantees.md: "At most 4 MiB of changed pages while it is reachable"): at most 4 MiB of
acknowledged rows are lost. The check allows twice that. `--control` has a link of 20 MB/s.
"""

import contextlib
import itertools
import sqlite3
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until

CASES = [Case(bug=126)]

FLAGS = ("--worker-threads", "2", "--takeover-timeout", "3s")
WRITER_COUNT = 8
MAX_ROW_COUNT = 200
MAX_LOST_ROW_COUNT = 8


def check_lag(cluster: Cluster, is_control: bool) -> str:
    store = cluster.start_store("--no-fsync", "--client-mb-per-s", "20" if is_control else "1")
    servers = cluster.start_servers(3, *FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(id INTEGER PRIMARY KEY, value)")
    cluster.wait_for_group("app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    wait_until(lambda: cluster.call_admin("GET", "tenants/app")["is_replicating"], "replication")
    owner = cluster.wait_for_group("app")[0]
    row_ids, acknowledged_ids, error_codes, stopped = itertools.count(1), set(), [], threading.Event()

    def insert_rows() -> None:
        with contextlib.suppress(OSError):
            while not stopped.is_set() and len(acknowledged_ids) < MAX_ROW_COUNT:
                row_id = next(row_ids)
                try:
                    cluster.execute_sql("app", f"INSERT INTO t VALUES ({row_id}, randomblob(1000000))", via=owner)
                    acknowledged_ids.add(row_id)
                except RequestError as error:
                    error_codes.append(error.code)
                    time.sleep(0.1)
        stopped.set()

    for _ in range(WRITER_COUNT):
        threading.Thread(target=insert_rows, daemon=True).start()
    stopped.wait(30)
    stopped.set()
    error_count = len(error_codes)
    for server in servers:
        server.process.kill()
    store.kill()
    store.wait()
    for server in servers:
        server.stop_process(wipe_disk=True)
    cluster.start_store("--no-fsync")
    path = cluster.directory / "restored.sqlite"
    cluster.run_cli("restore", "app", path, "--shipped", *cluster.store_flags)
    restored_ids = {row_id for (row_id,) in sqlite3.connect(path).execute("SELECT id FROM t")}
    lost_count = len(acknowledged_ids - restored_ids)
    summary = (
        f"{lost_count} of {len(acknowledged_ids)} acknowledged rows of 1 MB were lost; "
        f"{error_count} writes failed {sorted(set(error_codes[:error_count]))}"
    )
    if lost_count > MAX_LOST_ROW_COUNT:
        raise BugFound(summary)
    assert acknowledged_ids, summary
    return summary


run_case(check_lag)
