"""Large WebSocket writes are applied seconds after their client has disconnected, once the tenant's overload ends.

While the server repeats the token's confirmation, it neither reads the socket nor notices that it has closed.
Expected (W2): no write begins to commit after the disconnect.
`--control` sends small writes.
"""

import threading
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.authentication import create_tenant, start_cluster
from support.http import send_pipeline
from support.websocket import HranaSocket, build_execute, build_hello

CASES = [Case(bug=358)]
SLOW_QUERY = "SELECT length(hex(randomblob(7000000)))"


def check_withdrawal(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1, "--wal-size", "8MiB")
    token, is_stopped = create_tenant(cluster, "app"), threading.Event()

    def exhaust_quota() -> None:
        while not is_stopped.wait(0.005):
            send_pipeline(server, "app", SLOW_QUERY, token=token)

    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": 0.01})
    for _ in range(4):
        threading.Thread(target=exhaust_quota, daemon=True).start()
    wait_until(lambda: send_pipeline(server, "app", "SELECT 1", token=token).status == 429, "the quota's use")
    sockets, padding = [HranaSocket(server, "app") for _ in range(20)], " " * (1 if is_control else 200_000)
    for socket in sockets:
        socket.exchange_message(build_hello(token))
        socket.call_requests({"type": "open_stream", "stream_id": 1})
        socket.send_messages(
            *(build_execute(2 + part, sql=f"INSERT INTO t {padding} VALUES (unixepoch('subsec'))") for part in range(4))
        )
    time.sleep(1)
    for socket in sockets:
        socket.close()
    closed_at = time.time()
    # The client has been gone for longer than the 2 s after which a read settles a write of a failed host.
    time.sleep(3)
    is_stopped.set()
    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": None})
    time.sleep(3)
    rows = cluster.execute_sql(
        "app", f"SELECT round(value - {closed_at}, 1) FROM t WHERE value > {closed_at + 2}", token=token
    )
    if rows:
        raise BugFound(f"expected no write after the disconnect, got {len(rows)}, after these seconds: {rows}")
    return "no write ran after the disconnect"


run_case(check_withdrawal)
