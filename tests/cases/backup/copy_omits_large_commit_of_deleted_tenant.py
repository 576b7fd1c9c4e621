"""`copy` exits with 0 and omits the layer of a deleted tenant's large commit that spans a group change.

Trigger: a 6 MB commit takes 8 s to upload, and the tenant's witness is killed meanwhile, so the owner begins a new
epoch. The restore point before that epoch expires (the script lowers the retention for one collection, which stands
for a tenant whose previous commit is a day old). The tenant is deleted, and `copy` runs.

Expected (R9, R12): the copy has the retained deleted tenants, so `undelete` in the recovered cluster gives the
same rows as in the original.
`--control` kills the witness before the commit.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, Server, run_case
from support.backup import COPY_BUCKET, SOURCE_BUCKET, run_copy, start_server_on_bucket
from support.store import list_keys

CASES = [Case(bug=5)]

RESOURCES = Resources(seconds=50)


def undelete_and_query(cluster: Cluster, server: Server) -> object:
    try:
        cluster.call_admin("POST", "tenants/acme/undelete", via=server)
        return cluster.execute_sql("acme", "SELECT length(hex(value)) / 2 FROM t", via=server)
    except RequestError as error:
        return error


def check_copy(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(4)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(value)", "INSERT INTO t VALUES ('first')")
    cluster.call_admin("POST", "tenants/acme/compact")
    owner, _, witness = cluster.wait_for_group("acme")
    if is_control:
        witness.stop_process()
    time.sleep(22)

    cluster.set_store_faults({"kind": "slow", "method": "PUT", "key_contains": "/layers/commit", "delay_ms": 8000})
    commit = ThreadPoolExecutor().submit(
        cluster.execute_sql, "acme", "INSERT INTO t VALUES (randomblob(6000000))", via=owner
    )
    time.sleep(0.3)
    if not is_control:
        witness.stop_process()
    commit.result()
    cluster.set_store_faults()
    cluster.call_admin("PATCH", "settings", {"retention": "20s"}, via=owner)
    collection = ThreadPoolExecutor().submit(cluster.call_admin, "POST", "tenants/acme/gc", via=owner)
    time.sleep(1)
    cluster.call_admin("PATCH", "settings", {"retention": "24h"}, via=owner)
    cluster.call_admin("DELETE", "tenants/acme", via=owner)
    collection.exception()

    result, report = run_copy(cluster)
    layer_keys = {bucket: list_keys(bucket, "/acme/layers/commit") for bucket in (SOURCE_BUCKET, COPY_BUCKET)}
    original_rows = undelete_and_query(cluster, owner)
    assert original_rows == [(5,), (6000000,)], original_rows
    recovered_rows = undelete_and_query(cluster, start_server_on_bucket(cluster, "r1", COPY_BUCKET))
    if result.returncode == 0 and recovered_rows != original_rows:
        raise BugFound(
            f"expected {original_rows} after undelete in the copy, as in the original; got {recovered_rows}; "
            f"copy exited with 0 and reported {report}; the commit layers are {layer_keys}"
        )
    return f"copy exited with {result.returncode}, and the undeleted tenant has {recovered_rows}"


run_case(check_copy)
