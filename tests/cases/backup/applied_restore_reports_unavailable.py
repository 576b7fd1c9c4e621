"""A restore in place is applied, and its request gets `UNAVAILABLE`, which means that nothing was applied.

Trigger: the owner is killed during the restore's first attempt. While the second attempt stages its layers on the new
owner, the router's connection to that owner is reset, and the store begins to fail the owner's reads of old log
records. The second attempt commits. The third fails to read the log, and the router returns its error.

Expected (docs/guarantees.md): success, `OUTCOME_UNKNOWN`, or an error with the tenant unchanged.

`--control` leaves out the kill, so that all attempts are in one epoch.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Server, run_case, wait_until
from support.backup import SOURCE_BUCKET
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.network import list_connection_ports
from support.store import list_keys

CASES = [Case(bug=433)]


def reset_connections(source: Server, target: Server) -> None:
    """Reset the existing peer connections from `source` to `target`. New ones work."""
    for port in list_connection_ports(source, target):
        command = ["ss", "-Kt", "dst", f"{target.host}:8081", "sport", "=", f":{port}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def check_restore(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, *SMALL_SERVER_FLAGS)
    create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "INSERT INTO t VALUES (1, 'before')")
    txid = cluster.call_admin("GET", "tenants/acme")["txid"]
    record_key = list_keys(SOURCE_BUCKET, "/acme/log/")[-1]
    cluster.execute_sql("acme", "INSERT INTO t VALUES (2, 'after')")
    cluster.call_admin("POST", "tenants/acme/compact")
    owner, standby, _ = group = cluster.wait_for_group("acme")
    [router] = [server for server in servers if server not in group]
    time.sleep(3)

    # The slow upload of the restore's layer leaves time for each fault.
    slow_upload = {"kind": "slow", "method": "PUT", "key_contains": "/layers/", "delay_ms": 3000}
    cluster.set_store_faults(slow_upload)
    restore = ThreadPoolExecutor().submit(cluster.call_admin, "POST", "tenants/acme/restore", {"txid": txid}, router)
    if not is_control:
        time.sleep(1)
        owner.stop_process()
        owner = standby
    time.sleep(2)
    cluster.set_store_faults(slow_upload, {"kind": "internal_error", "method": "GET", "key_contains": record_key})
    reset_connections(router, owner)

    try:
        outcome = f"success {restore.result()}"
    except RequestError as error:
        outcome = str(error)
    cluster.set_store_faults()
    rows = wait_until(lambda: cluster.execute_sql("acme", "SELECT value FROM t", via=router), "a read")
    if rows == [("before",)] and not outcome.startswith(("success", "OUTCOME_UNKNOWN")):
        raise BugFound(f"expected both rows after a definite error, got {rows} after {outcome}")
    return f"the rows are {rows} after {outcome}"


run_case(check_restore)
