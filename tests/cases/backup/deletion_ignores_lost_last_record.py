"""A deletion reports success without deleting its tenant, if the store has lost the last log record.

The running owner writes its seal after the free slot, where no reader counts it. It then reads the log, finds no
deletion, writes no tombstone, and reports success. It also deletes its files and its entry in `log-ends`.

With `--restart`, the cluster has one server, which then restarts on its own disk. With `--replace-disks`, three servers
restart one at a time on empty disks. In both, the deleted tenant then serves its old token, without its last commit.

Expected (W1, S5, D7): the deletion fails with nothing applied, and succeeds after a snapshot. The tenant and its tokens
are then gone. With `--late`, the record is lost while the seal is on its way, and the outcome is unknown.
`--control` loses no record.
"""

import signal
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import STORE_URL, BugFound, Case, Cluster, RequestError, run_case, send_request, wait_until
from support.cluster import SMALL_SERVER_FLAGS
from support.store import delete_object, list_log_keys
from support.tenant import try_statement

CASES = [
    Case(bug=545, flags="--late --restart"),
    Case(bug=545),
    Case(bug=545, flags="--restart"),
    Case(bug=545, flags="--replace-disks"),
]


def check_late_loss(cluster: Cluster, token: str) -> str:
    last_key = list_log_keys("app")[-1]
    cluster.set_store_faults({"kind": "stall", "method": "PUT", "key_contains": "/app/log/"})
    deletion = ThreadPoolExecutor().submit(cluster.call_admin, "DELETE", "tenants/app")
    wait_until(lambda: send_request("GET", f"{STORE_URL}/_stats")[1]["fault_count"], "the stalled seal")
    delete_object(last_key)
    cluster.set_store_faults()
    error = deletion.exception()
    cluster.servers["s1"].stop_process(signal.SIGTERM)
    cluster.start_server("s1", *SMALL_SERVER_FLAGS)
    result = try_statement(cluster, "SELECT count(*) FROM t", token=token)
    if getattr(error, "code", None) != "OUTCOME_UNKNOWN" or result != "UNAVAILABLE":
        raise BugFound(f"expected OUTCOME_UNKNOWN and then UNAVAILABLE, got {error} and {result}")
    return "the deletion and the next request report the gap"


def check_deletion(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    cluster.enable_authentication()
    servers = cluster.start_servers(1 if "--restart" in sys.argv else 3, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    token = cluster.run_cli("token", "app", *cluster.auth_flags).stdout.strip()
    # In a tenant of a few pages, the next commits would be compacted into a snapshot at once.
    cluster.execute_sql("app", "CREATE TABLE t(x)", "CREATE TABLE padding AS SELECT randomblob(1000000)", token=token)
    if len(servers) == 3:
        cluster.wait_for_group("app")
    cluster.call_admin("POST", "tenants/app/snapshot")
    for _ in range(3):
        cluster.execute_sql("app", "INSERT INTO t VALUES ('paid')", token=token)
    if "--late" in sys.argv and not is_control:
        return check_late_loss(cluster, token)
    if not is_control:
        delete_object(list_log_keys("app")[-1])
    try:
        cluster.call_admin("DELETE", "tenants/app")
    except RequestError as error:
        assert not is_control and "log record" in str(error), error
        # The owner still has every commit, and its snapshot makes the lost record unnecessary.
        assert cluster.execute_sql("app", "SELECT count(*) FROM t", token=token) == [(3,)]
        cluster.call_admin("POST", "tenants/app/snapshot")
        cluster.call_admin("DELETE", "tenants/app")
    if "--restart" in sys.argv or "--replace-disks" in sys.argv:
        for server in servers:
            server.stop_process(signal.SIGTERM, wipe_disk="--replace-disks" in sys.argv)
            cluster.start_server(server.node_id, *SMALL_SERVER_FLAGS)
    statements = ("SELECT count(*) FROM t", "INSERT INTO t VALUES ('later') RETURNING x")
    results = [try_statement(cluster, sql, token=token) for sql in statements]
    if any(result not in ("TENANT_NOT_FOUND", "AUTH_JWT_INVALID") for result in results):
        raise BugFound(f"expected no tenant after a successful deletion, but {statements} got {results}")
    return "the tenant is deleted"


run_case(check_deletion)
