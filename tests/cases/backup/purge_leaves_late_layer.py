"""A snapshot upload that is in flight during `delete` and `purge` stays in the bucket for good.

Trigger: the store takes 8 s for a layer upload. The tenant is deleted and purged while its snapshot is uploaded.

Expected (docs/undo.md): `purge` returns "when their objects are gone". No layer is left.

`--control` waits for the snapshot before the deletion.
"""

import threading
import time

from harness import STORE_URL, BugFound, Case, Cluster, run_case, send_request, wait_until
from support.backup import SOURCE_BUCKET
from support.store import list_keys, send_object_request

CASES = [Case(bug=80)]


def run_purge_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(secret)", "INSERT INTO t VALUES (randomblob(1000000))")
    cluster.call_admin("POST", "tenants/acme/compact")
    cluster.set_store_faults({"kind": "slow", "method": "PUT", "key_contains": "/layers/", "delay_ms": 8000})
    snapshot = threading.Thread(target=send_request, args=("POST", f"{server.url}/admin/v1/tenants/acme/snapshot"))
    snapshot.start()
    wait_until(lambda: send_request("GET", f"{STORE_URL}/_stats")[1]["fault_count"], "the upload")
    if is_control:
        snapshot.join()
    cluster.call_admin("DELETE", "tenants/acme")
    cluster.call_admin("POST", "tenants/acme/purge")
    cluster.set_store_faults()
    time.sleep(10)
    if keys := list_keys(SOURCE_BUCKET, "/acme/layers/"):
        byte_count = sum(len(send_object_request("GET", SOURCE_BUCKET, key)) for key in keys)
        sweep_keys = list_keys(SOURCE_BUCKET, "deleted/")
        raise BugFound(
            f"expected no layer 10 s after purge; got {keys} with {byte_count} bytes, and sweep requests {sweep_keys}"
        )
    return "no layer is left"


run_case(run_purge_case)
