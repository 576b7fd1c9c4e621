"""A delayed write of `copy` deletes a tenant of the recovered cluster, after that cluster has served its data.

The original cluster deletes the tenant, and the store holds the manifest write with which `copy` follows that. `copy`
is killed, as the manual prescribes, and a server starts on the copy. It lists the tenant and serves its download. The
write then lands. `--control` sends a query in place of the download, which fences the write.
"""

import time

from harness import STORE_URL, BugFound, Case, Cluster, run_case, send_request, wait_until
from support.backup import COPY_BUCKET, run_copy, start_copy, start_server_on_bucket
from support.cluster import SMALL_SERVER_FLAGS
from support.tenant import try_statement

CASES = [Case(bug=349)]


def check_tenant(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    server = cluster.start_server("s1", *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)", "INSERT INTO t VALUES ('paid')")
    assert run_copy(cluster)[0].returncode == 0
    cluster.call_admin("DELETE", "tenants/app")
    cluster.set_store_faults({"kind": "stall", "client": "copier", "method": "PUT", "key_contains": "app/manifest"})
    copier = start_copy(cluster, "copier", "--interval", "1m")
    wait_until(lambda: send_request("GET", f"{STORE_URL}/_stats")[1]["fault_count"], "the stalled write")
    copier.kill()
    server.stop_process()

    server = start_server_on_bucket(cluster, "r1", COPY_BUCKET, *SMALL_SERVER_FLAGS)
    state = cluster.call_admin("GET", "tenants/app")["state"]
    if is_control:
        assert cluster.execute_sql("app", "SELECT value FROM t") == [("paid",)]
    else:
        assert "paid" in cluster.call_admin("GET", "tenants/app/database")
    cluster.set_store_faults()
    time.sleep(2)
    if (result := try_statement(cluster, "SELECT value FROM t")) != [("paid",)]:
        raise BugFound(f"expected the row that the recovered cluster had served in the state {state}, got {result}")
    return "the tenant kept its row"


run_case(check_tenant)
