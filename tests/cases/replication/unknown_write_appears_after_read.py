"""A write with an unknown outcome is absent from a later read, and is committed after that read.

Trigger: the owner's log PUT is still on its way when every server that knows of the write is killed: the owner
in a cluster of two servers, or with `--whole-group` all three members in a cluster of six. The store is slow for
a second, so that PUT lands after the successor's first read and before its seal. The client follows
docs/guarantees.md, "Read before you repeat it", and the payment is stored twice.
Expected: once a read after the failure has not shown the write, the write never commits.
`--control` drops the PUT instead of delaying it.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until

CASES = [
    Case(bug=33),
    Case(bug=33, flags="--whole-group"),
]

INSERT_SQL = "INSERT INTO payments VALUES ('invoice-1')"
COUNT_SQL = "SELECT count(*) FROM payments"


def check_unknown_write(cluster: Cluster, is_control: bool) -> str:
    is_whole_group = "--whole-group" in sys.argv
    cluster.start_store()
    servers = cluster.start_servers(6 if is_whole_group else 2)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE payments (invoice TEXT)")
    time.sleep(3)
    owner = cluster.servers[cluster.call_admin("GET", "tenants/acme")["owner"]]
    lost_servers = cluster.wait_for_group("acme") if is_whole_group else [owner]
    router = next(server for server in servers if server not in lost_servers)
    fault = {"kind": "down"} if is_control else {"kind": "apply_late", "delay_ms": 700}
    log_writes = {"method": "PUT", "key_contains": "/log/"}
    stalls = [log_writes | {"kind": "stall", "client": server.node_id} for server in servers if server is not owner]
    cluster.set_store_faults(log_writes | fault | {"client": owner.node_id}, *stalls)
    with ThreadPoolExecutor(1) as pool:
        write = pool.submit(cluster.execute_sql, "acme", INSERT_SQL, via=owner)
        time.sleep(0.1)
        for server in lost_servers:
            server.stop_process()
        assert isinstance(write.exception(), RequestError), "the write was acknowledged"
    # A read may wait for the seal, so the stall ends by itself, after the owner's PUT has landed.
    stall_end = threading.Timer(1.5, cluster.set_store_faults)
    stall_end.start()
    first_count = wait_until(lambda: cluster.execute_sql("acme", COUNT_SQL, via=router), "a read")[0][0]
    stall_end.join()
    if first_count == 0:
        cluster.execute_sql("acme", INSERT_SQL, via=router)
    final_count = cluster.execute_sql("acme", COUNT_SQL, via=router)[0][0]
    if final_count != 1:
        raise BugFound(f"the read showed {first_count} rows; after one repeat, expected 1 row, got {final_count}")
    return f"the read showed {first_count} rows, and the table ends with 1"


if __name__ == "__main__":
    run_case(check_unknown_write)
