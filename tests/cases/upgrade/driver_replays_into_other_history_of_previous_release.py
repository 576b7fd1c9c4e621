"""On servers of the previous release, the driver replays an active transaction that a restore in place has ended.

With `--recreate`, a load balancer delays the COMMIT while the tenant is deleted and created again, and the transaction
commits in the new tenant. That needs `--no-auth`. Expected: `STREAM_EXPIRED`, and an empty table. `--control` runs
servers of this release.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant, wait_for_members
from support.driver_programs import start_driver
from support.http import get_address
from support.http_relay import HttpRelay, HttpRequest, HttpResponse

CASES = [Case(bug=311), Case(bug=311, flags="--recreate")]


def check_transaction(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    binary = BINARY if is_control else os.environ["PAGEFILL_PREVIOUS_BINARY"]
    servers = [cluster.start_server(f"s{index}", *SMALL_SERVER_FLAGS, binary=binary) for index in (1, 2, 3)]
    wait_for_members(cluster, servers)
    create_tenant(cluster, "app")
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    cluster.execute_sql("app", "INSERT INTO t VALUES (1, 'removed by the operator')")
    relay = HttpRelay(get_address(servers[0]))
    driver = start_driver(cluster, f"{relay.url}/t/app/", seeds_only=True)
    for sql in ("BEGIN IMMEDIATE", "INSERT INTO t VALUES (100, 'of the old history')"):
        assert driver.exchange_line(sql) == []

    def recreate_tenant() -> None:
        cluster.call_admin("DELETE", "tenants/app")
        create_tenant(cluster, "app")

    def delay_commit(request: HttpRequest) -> HttpResponse:
        if b"COMMIT" in request.body:
            operation.result()
        return relay.forward_request(request)

    if "--recreate" in sys.argv:
        operation, relay.handle_request = ThreadPoolExecutor(1).submit(recreate_tenant), delay_commit
    else:
        operation = ThreadPoolExecutor(1).submit(cluster.call_admin, "POST", "tenants/app/restore", {"txid": txid})
        for _ in range(300):
            if operation.done() or driver.exchange_line("UPDATE t SET value = value WHERE id = 100"):
                break
            time.sleep(0.1)
    outcome = driver.exchange_line("COMMIT") or "ok"
    operation.result()
    if rows := cluster.execute_sql("app", "SELECT * FROM t"):
        raise BugFound(f"expected an empty table, got {rows}; COMMIT got {outcome}")
    return f"the table is empty; COMMIT got {outcome}"


run_case(check_transaction)
