"""A restore in place of a `replicated` tenant is applied twice through a failover, and undoes an acknowledged write.

Trigger: the first write of a new epoch (here after a change of the level) is a 6 MB mistake whose upload takes 2 s.
The owner queues the epoch's empty entry behind it, and does not ship that for 9.5 s. A restore is sent through
another server in that time. The owner is killed once the restore's seal is in the bucket. While the forwarding
server is paused, a client reads the restored state and commits a row.

Expected (docs/undo.md): "A restore is atomic, and is applied once through a failover". `restore-points` shows
one restore, and the row stays.

`--control` waits 12 s before the restore, by when the empty entry has been shipped.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.backup import SOURCE_BUCKET
from support.store import list_keys

CASES = [Case(bug=10)]


def run_restore_case(cluster: Cluster, is_control: bool) -> str:
    # If the large commit's record takes over 20 ms, the owner ships the empty entry at once.
    cluster.start_store("--first-byte-ms", "1-3", "--no-fsync")
    servers = cluster.start_servers(4)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(value)", "INSERT INTO t VALUES ('first')")
    txid = cluster.call_admin("GET", "tenants/acme")["txid"]
    cluster.wait_for_group("acme")
    cluster.call_admin("PATCH", "tenants/acme", {"durability": "replicated"})
    cluster.set_store_faults({"kind": "slow", "method": "PUT", "key_contains": "/layers/commit", "delay_ms": 2000})
    cluster.execute_sql("acme", "INSERT INTO t VALUES (randomblob(6000000))")
    time.sleep(12 if is_control else 2)
    owner, standby, witness = cluster.wait_for_group("acme")
    [router] = [server for server in servers if server not in (owner, standby, witness)]

    # The delay leaves time to kill the owner between its seal and its reply.
    cluster.set_store_faults(
        {"kind": "slow", "client": owner.node_id, "method": "PUT", "key_contains": "/manifest", "delay_ms": 1000}
    )
    log_keys = list_keys(SOURCE_BUCKET, "/acme/log/")
    restoration = ThreadPoolExecutor().submit(
        cluster.call_admin, "POST", "tenants/acme/restore", {"txid": txid}, router
    )
    wait_until(lambda: list_keys(SOURCE_BUCKET, "/acme/log/") != log_keys, "the seal of the restore")
    router.process.send_signal(signal.SIGSTOP)
    owner.stop_process()

    assert cluster.execute_sql("acme", "SELECT value FROM t", via=standby) == [("first",)]
    cluster.execute_sql("acme", "INSERT INTO t VALUES ('after the restore')", via=standby)
    router.process.send_signal(signal.SIGCONT)
    response = restoration.result()
    rows = cluster.execute_sql("acme", "SELECT value FROM t", via=standby)
    points = cluster.call_admin("GET", "tenants/acme/restore-points", via=standby)["restore_points"]
    restoring_txids = [point["txid"] for point in points if point["restored_txid"]]
    if rows != [("first",), ("after the restore",)] or len(restoring_txids) != 1:
        raise BugFound(
            f"expected one restore and the rows 'first' and 'after the restore'; got restores at txids "
            f"{restoring_txids}, rows {rows} and the response {response}"
        )
    return "the restore was applied once"


run_case(run_restore_case)
