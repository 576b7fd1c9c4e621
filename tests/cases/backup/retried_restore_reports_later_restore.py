"""A restore in place that is retried through a failover reports the txids of another, later restore.

Trigger: restore A is sent through a server outside the tenant's group. The owner is killed once A's seal is in the
bucket. While the forwarding server is paused, a client commits a row, and restore B runs through another server.

Expected (docs/http-api.md): A's response has A's `txid`, `restored_txid` and the `previous_txid` that undoes A.

`--control` leaves out restore B.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.backup import SOURCE_BUCKET
from support.store import list_keys

CASES = [Case(bug=43)]


def run_restore_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(id)")
    txids = []
    for row_id in (1, 2, 3):
        cluster.execute_sql("acme", f"INSERT INTO t VALUES ({row_id})")
        txids.append(cluster.call_admin("GET", "tenants/acme")["txid"])
    owner, standby, witness = cluster.wait_for_group("acme")
    [router] = [server for server in servers if server not in (owner, standby, witness)]
    time.sleep(3)

    # The delay leaves time to kill the owner between its seal and its reply.
    cluster.set_store_faults(
        {"kind": "slow", "client": owner.node_id, "method": "PUT", "key_contains": "/manifest", "delay_ms": 1000}
    )
    log_keys = list_keys(SOURCE_BUCKET, "/acme/log/")
    restoration = ThreadPoolExecutor().submit(
        cluster.call_admin, "POST", "tenants/acme/restore", {"txid": txids[0]}, router
    )
    wait_until(lambda: list_keys(SOURCE_BUCKET, "/acme/log/") != log_keys, "the seal of restore A")
    router.process.send_signal(signal.SIGSTOP)
    owner.stop_process()
    cluster.execute_sql("acme", "INSERT INTO t VALUES (4)", via=standby)
    if not is_control:
        cluster.call_admin("POST", "tenants/acme/restore", {"txid": txids[1]}, via=standby)
    router.process.send_signal(signal.SIGCONT)

    response = restoration.result()
    cluster.call_admin("POST", "tenants/acme/restore", {"txid": response["previous_txid"]}, via=standby)
    rows = cluster.execute_sql("acme", "SELECT id FROM t", via=standby)
    expected = {"txid": txids[2] + 1, "previous_txid": txids[2], "restored_txid": txids[0]}
    if response != expected:
        raise BugFound(f"expected {expected} and rows 1, 2, 3 after its undo; got {response} and {rows}")
    return f"the response was {response}"


run_case(run_restore_case)
