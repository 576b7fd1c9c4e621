"""One late DELETE request removes a deleted tenant from `deleted/`, so it never expires and `copy` omits it.

Trigger: a tenant is created, written and deleted. The store closes the connection of the creation's DELETE of
`deleted/NAME`, and executes that request 5 s later (`apply_late`). The server has repeated it by then.

Expected: a round of `copy` keeps the retained deleted tenant (docs/disaster-recovery.md), and its objects are
deleted soon after the retention of 30 s (docs/undo.md).

`--control` leaves out the store fault.
"""

import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.backup import COPY_BUCKET, SOURCE_BUCKET, run_copy
from support.store import list_keys

CASES = [Case(bug=28)]

RESOURCES = Resources(seconds=90)

RETENTION_SECONDS = 30


def run_late_delete_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    # With this retention, a server sweeps every 5 to 15 s.
    cluster.start_server("s1", "--retention", f"{RETENTION_SECONDS}s")
    if not is_control:
        cluster.set_store_faults({"kind": "apply_late", "method": "DELETE", "delay_ms": 5000, "count": 1})
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(value)", "INSERT INTO t VALUES ('personal data')")
    cluster.call_admin("POST", "tenants/acme/compact")
    cluster.call_admin("DELETE", "tenants/acme")
    time.sleep(7)

    assert cluster.call_admin("GET", "tenants/acme/restore-points")["deleted_tenants"]
    result, report = run_copy(cluster)
    copied_keys = list_keys(COPY_BUCKET, "/acme/")
    time.sleep(RETENTION_SECONDS + 45)
    layer_keys = list_keys(SOURCE_BUCKET, "/acme/layers/")
    if layer_keys or not copied_keys:
        cluster.call_admin("POST", "tenants/acme/undelete")
        raise BugFound(
            f"expected the deleted tenant in the copy, and no layer 52 s after its retention; got copy exit status "
            f"{result.returncode} with tenant_count={report['tenant_count']} and {len(copied_keys)} objects, "
            f"{len(layer_keys)} layers in the source, and after undelete {cluster.execute_sql('acme', 'SELECT * FROM t')}"
        )
    return "the deleted tenant was copied, and then expired"


run_case(run_late_delete_case)
