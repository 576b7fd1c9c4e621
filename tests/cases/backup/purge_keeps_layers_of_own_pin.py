"""`purge` returns with the tenant's snapshot still in the bucket, if the tenant was forked back to its own name.

Trigger: `a` is forked to `b`, deleted, and forked back from `b`. Both are then deleted and purged, so no fork is left.

Expected (docs/undo.md): `purge` returns "when their objects are gone". Only "layers that a fork uses" stay.

`--control` leaves out the fork back to `a`.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.backup import SOURCE_BUCKET
from support.store import list_keys

CASES = [Case(bug=80)]


def run_own_pin_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/a")
    cluster.execute_sql("a", "CREATE TABLE t(secret)", "INSERT INTO t VALUES (randomblob(100000))")
    cluster.call_admin("POST", "tenants/a/snapshot")
    cluster.run_cli("fork", "a", "b", *cluster.store_flags)
    cluster.call_admin("DELETE", "tenants/a")
    if not is_control:
        cluster.run_cli("fork", "b", "a", *cluster.store_flags)
        cluster.call_admin("DELETE", "tenants/a")
    cluster.call_admin("DELETE", "tenants/b")
    time.sleep(2)
    cluster.call_admin("POST", "tenants/b/purge")
    cluster.call_admin("POST", "tenants/a/purge")
    if keys := list_keys(SOURCE_BUCKET, "/layers/"):
        raise BugFound(f"expected no layer after both purges; got {keys}")
    return "no layer is left"


run_case(run_own_pin_case)
