"""A restore in place is applied twice if exactly 2,048 writes commit before its retry.

Trigger: the owner dies with the restore's seal on its way to the bucket, while the server that forwarded
the request is paused. 2,048 writes commit on the restored state. The paused server resumes and retries.

Expected: the restore is applied once, so the 2,048 rows stay. The request succeeds or returns
`OUTCOME_UNKNOWN`. `--control` commits 2,047 writes.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.store import list_log_keys

CASES = [Case(bug=10)]


def run_restore(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", 2)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(v)")
    group = cluster.wait_for_group("app")
    owner, standby, router = *group[:2], next(server for server in servers if server not in group)
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    cluster.execute_sql("app", "INSERT INTO t VALUES ('mistake')", via=router)
    time.sleep(2)

    pool = ThreadPoolExecutor(33)
    log_keys = list_log_keys("app")
    log_puts = {"method": "PUT", "key_contains": "/log/"}
    # The seal of a takeover must not overtake that of the restore, which would then never have been applied.
    takeover_faults = [{"kind": "unavailable", "client": server.node_id, **log_puts} for server in group[1:]]
    cluster.set_store_faults({"kind": "stall", "client": owner.node_id, **log_puts}, *takeover_faults)
    restore = pool.submit(cluster.call_admin, "POST", "tenants/app/restore", {"txid": txid}, router)
    time.sleep(2)
    router.process.send_signal(signal.SIGSTOP)
    owner.stop_process()
    cluster.set_store_faults(*takeover_faults)
    wait_until(lambda: list_log_keys("app") != log_keys, "the seal of the restore")
    cluster.set_store_faults()
    wait_until(lambda: cluster.execute_sql("app", "SELECT v FROM t", via=standby) == [], "the restored state", 20)

    write_count = 2047 if is_control else 2048
    list(
        pool.map(
            lambda index: cluster.execute_sql("app", f"INSERT INTO t VALUES ({index})", via=standby), range(write_count)
        )
    )
    router.process.send_signal(signal.SIGCONT)
    try:
        outcome = restore.result()
    except RequestError as error:
        outcome = error
    ((row_count,),) = cluster.execute_sql("app", "SELECT count(*) FROM t", via=standby)
    if row_count != write_count:
        raise BugFound(f"expected {write_count} rows, got {row_count}; the restore returned {outcome}")
    return f"{row_count} rows; the restore returned {outcome}"


run_case(run_restore)
