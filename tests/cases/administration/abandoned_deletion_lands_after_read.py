"""A deletion is applied seconds after its server has died and a later read has found the tenant.

Promise (docs/guarantees.md): "A read that begins ... after the server that had the request has died settles the
write: if the read does not show it, it is never applied", "the table also holds for creating, deleting and restoring
a tenant", and "past that deadline, or once its connection has closed, the request changes nothing".

The store delays log PUTs by 8 s. The witness is killed, so the owner seals its epoch to replace it. A DELETE
arrives through another server, which is killed too. `--disconnect` closes the DELETE's connection instead.
With `--control`, the witness is not killed, so no group change is undecided when the DELETE arrives.
"""

import socket
import sys
import time

from harness import BugFound, Case, RequestError, run_case

CASES = [
    Case(bug=162),
    Case(bug=162, flags="--disconnect"),
]

PUT_DELAY_S = 8


def get_outcome(request):
    try:
        request()
        return "success"
    except RequestError as error:
        return error.code


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(5)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE payments (id)")
    owner, _, witness = group = cluster.wait_for_group("shop")
    router = next(server for server in servers if server not in group)
    cluster.execute_sql("shop", "INSERT INTO payments VALUES (1)", via=router)
    time.sleep(2)
    cluster.set_store_faults({"kind": "slow", "delay_ms": PUT_DELAY_S * 1000, "method": "PUT", "key_contains": "/log/"})
    if not is_control:
        witness.stop_process()
        time.sleep(5.5)
    connection = socket.create_connection((router.host, 8080))
    connection.sendall(f"DELETE /admin/v1/tenants/shop HTTP/1.1\r\nHost: {router.host}\r\n\r\n".encode())
    time.sleep(1)
    if "--disconnect" not in sys.argv:
        router.stop_process()
    connection.close()
    abandoned_at = time.monotonic()
    time.sleep(2.2)
    read_rows = lambda: cluster.execute_sql("shop", "SELECT * FROM payments", via=owner)
    first_read = get_outcome(read_rows)
    first_read_s = time.monotonic() - abandoned_at
    time.sleep(PUT_DELAY_S)
    cluster.set_store_faults()
    time.sleep(PUT_DELAY_S)
    final_read = get_outcome(read_rows)
    summary = (
        f"a read that ended {first_read_s:.1f} s after the DELETE was abandoned returned {first_read}, "
        f"and a later one {final_read}"
    )
    if (first_read, final_read) == ("success", "TENANT_NOT_FOUND"):
        raise BugFound(summary)
    return summary


run_case(run_scenario)
