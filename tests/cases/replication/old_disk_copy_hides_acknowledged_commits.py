"""A `replicated` tenant opens without acknowledged commits and without an error, on the old copy of one disk.

All three servers crash. Two return on empty disks, and the third on a copy of its write-ahead log that is 0.3 s older
than the crash. With `--store-outage` the store is down from before the copy, which is then 10 s older.

Expected: all rows, or an error until `accept-data-loss`. `--control` returns the third server on its own disk.
"""

import shutil
import sys
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_replicated_tenant
from support.processes import kill_servers
from support.sql import insert_rows, retry_sql

CASES = [Case(bug=343, expected_failure="."), Case(bug=343, flags="--store-outage", expected_failure=".")]
RESOURCES = Resources(seconds=70)


def check_rows(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    servers = cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    owner, standby, witness = create_replicated_tenant(cluster, "app", "CREATE TABLE t(v)")
    insert_rows(cluster, "app", 2, owner)
    cluster.call_admin("POST", "tenants/app/checkpoint")
    time.sleep(3)
    if has_outage := "--store-outage" in sys.argv:
        cluster.set_store_faults({"kind": "down"})
    wal_directory, copy_directory = witness.data_directory / "wal", cluster.directory / "wal-copy"
    shutil.copytree(wal_directory, copy_directory)
    for _ in range(10):
        insert_rows(cluster, "app", 1, owner)
        time.sleep(1 if has_outage else 0)
    kill_servers(servers)
    cluster.set_store_faults()
    for server in (owner, standby):
        shutil.rmtree(server.data_directory)
    if not is_control:
        shutil.rmtree(wal_directory)
        shutil.copytree(copy_directory, wal_directory)
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    result = retry_sql(cluster, "app", "SELECT count(*) FROM t", witness)
    if isinstance(result, list) and result != [(12,)]:
        raise BugFound(f"expected 12 acknowledged rows or an error, got {result}")
    return f"the count is {result}"


run_case(check_rows)
