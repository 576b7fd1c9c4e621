"""`copy` reports success and skips a deleted tenant whose owner died before it wrote the tombstone.

Trigger: a tenant is copied, commits another row, and is deleted through another server. The owner is killed once
the deletion's seal is in the bucket. The deletion returns 204. Two rounds of `copy` follow, and a cluster starts on the copy.

Expected (docs/disaster-recovery.md): "A round brings each tenant to a state from after the round's start", and
deletions are copied. In the recovered cluster the tenant is deleted, and `undelete` gives both rows.

`--control` kills the owner after the deletion has returned.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.backup import COPY_BUCKET, SOURCE_BUCKET, run_copy, start_server_on_bucket
from support.store import list_keys

CASES = [Case(bug=37)]


def run_deletion_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(id)", "INSERT INTO t VALUES (1)")
    owner, standby, _ = cluster.wait_for_group("acme")
    assert run_copy(cluster)[0].returncode == 0
    cluster.execute_sql("acme", "INSERT INTO t VALUES (2)")

    # The delay leaves time to kill the owner between its seal and its tombstone.
    cluster.set_store_faults(
        {"kind": "slow", "client": owner.node_id, "method": "GET", "key_contains": "/boot", "delay_ms": 1000}
    )
    log_keys = list_keys(SOURCE_BUCKET, "/acme/log/")
    deletion = ThreadPoolExecutor().submit(cluster.call_admin, "DELETE", "tenants/acme", None, standby)
    wait_until(lambda: list_keys(SOURCE_BUCKET, "/acme/log/") != log_keys, "the seal of the deletion")
    if is_control:
        deletion.result()
    owner.stop_process()
    deletion.result()
    try:
        listing = cluster.call_admin("GET", "tenants/acme/restore-points")["deleted_tenants"]
    except RequestError as error:
        listing = error.code

    for _ in range(2):
        result, report = run_copy(cluster)
        assert result.returncode == 0, result.stderr
    recovered_server = start_server_on_bucket(cluster, "r1", COPY_BUCKET)
    try:
        rows = cluster.execute_sql("acme", "SELECT id FROM t", via=recovered_server)
    except RequestError as error:
        assert error.code == "TENANT_NOT_FOUND", error
        cluster.call_admin("POST", "tenants/acme/undelete", via=recovered_server)
        assert cluster.execute_sql("acme", "SELECT id FROM t", via=recovered_server) == [(1,), (2,)]
        return "the deletion and the last commit were copied"
    raise BugFound(
        f"expected a deleted tenant with 2 rows in the recovered cluster; it is active with rows {rows} after {report}; "
        f"restore-points of the original gave {listing}"
    )


run_case(run_deletion_case)
