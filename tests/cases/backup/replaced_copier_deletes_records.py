"""A replaced `copy` process deletes log records that its successor has copied, and no later round restores them.

Trigger: the first `copy` is paused while it waits 5.5 s to delete expired records of the copy. The tenant
commits 10 rows. A second `copy` takes over and completes a round. The first then continues.

Expected (docs/disaster-recovery.md): "One process writes a copy. Starting a second stops the first", and the
copy "has every tenant's restore points". `restore --txid` on the copy returns the same rows as on the source.

`--control` kills the first process instead of continuing it.
"""

import signal
import time

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.backup import COPY_BUCKET, SOURCE_BUCKET, query_backup, run_copy, start_copy
from support.store import build_store_flags, send_object_request

CASES = [Case(bug=26)]

RESOURCES = Resources(seconds=50)

MANIFEST_KEY = "c6/acme/manifest"


def run_two_copiers_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(id)", "INSERT INTO t VALUES (0)")
    assert run_copy(cluster)[0].returncode == 0
    # Expire the first records, as happens all the time in a cluster that is older than its retention.
    cluster.call_admin("POST", "tenants/acme/compact")
    cluster.call_admin("PATCH", "settings", {"retention": "1s"})
    time.sleep(2)
    cluster.call_admin("POST", "tenants/acme/gc")
    cluster.call_admin("PATCH", "settings", {"retention": "24h"})
    cluster.execute_sql("acme", "INSERT INTO t VALUES (-1)")

    previous_manifest = send_object_request("GET", COPY_BUCKET, MANIFEST_KEY)
    first_copier = start_copy(cluster, "first-copier", "--interval", "1m")
    wait_until(lambda: send_object_request("GET", COPY_BUCKET, MANIFEST_KEY) != previous_manifest, "the manifest")
    time.sleep(2.5)
    first_copier.send_signal(signal.SIGSTOP)
    for row_id in range(1, 11):
        cluster.execute_sql("acme", f"INSERT INTO t VALUES ({row_id})")
    txid = cluster.call_admin("GET", "tenants/acme")["txid"] - 5
    assert run_copy(cluster)[0].returncode == 0
    first_copier.send_signal(signal.SIGKILL if is_control else signal.SIGCONT)
    time.sleep(3)

    cluster.execute_sql("acme", "INSERT INTO t VALUES (11)")
    assert run_copy(cluster)[0].returncode == 0
    cluster.run_cli("verify", "--all", *build_store_flags(COPY_BUCKET))
    expected_rows = query_backup(cluster, SOURCE_BUCKET, "acme", "SELECT count(*) FROM t", "--txid", txid)
    try:
        actual_rows = query_backup(cluster, COPY_BUCKET, "acme", "SELECT count(*) FROM t", "--txid", txid)
    except RuntimeError as error:
        actual_rows = str(error).split("exited with ")[1].strip()
    if actual_rows != expected_rows:
        raise BugFound(f"expected {expected_rows} at txid {txid} of the copy, which passes verify; got {actual_rows}")
    return "the copy has the restore point"


run_case(run_two_copiers_case)
