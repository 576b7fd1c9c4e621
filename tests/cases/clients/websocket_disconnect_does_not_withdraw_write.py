"""A WebSocket's waiting and queued writes still run after its client has disconnected.

Promise (docs/guarantees.md, CHANGELOG.md): "A write whose client disconnects is withdrawn unless it has begun to
commit, and no longer takes the write lock."

Another transaction holds the write lock. A client sends an INSERT and disconnects. A read 2.5 s later shows no row,
so the client repeats the write. With `--lock`, 20 clients each send a write of 1 s and disconnect, and a new write
must then get the lock (bug 61). `--control` sends the same requests over HTTP.
"""

import json
import socket
import sys
import time

from harness import BugFound, Case, RequestError, run_case
from support.websocket import CLOSE_FRAME, HranaSocket, build_execute, build_hello, build_request

CASES = [
    Case(bug=157),
    Case(bug=157, flags="--lock"),
]


INSERT, COUNT = "INSERT INTO payments VALUES (1)", "SELECT count(*) FROM payments"
SLOW_INSERT = """WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < {})
INSERT INTO payments SELECT count(*) FROM c"""


def send_write(server, sql, uses_http):
    """Return the socket, without waiting for the response."""
    if uses_http:
        client = socket.create_connection((server.host, 8080))
        body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]})
        client.sendall(
            f"POST /t/shop/v3/pipeline HTTP/1.1\r\nHost: {server.host}\r\nContent-Type: application/json\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        return client
    client = HranaSocket(server, "shop")
    client.send_messages(build_hello(), build_request(0, type="open_stream", stream_id=1), build_execute(1, sql=sql))
    client.reader.close()
    return client.socket


def disconnect_clients(clients, uses_http):
    time.sleep(0.3)
    for client in clients:
        if not uses_http:
            client.recv(65536)
            client.sendall(CLOSE_FRAME)
        client.close()


def check_write_lock(cluster, server, is_control):
    start = time.monotonic()
    cluster.execute_sql("shop", SLOW_INSERT.format(5_000_000))
    sql = SLOW_INSERT.format(int(5_000_000 / (time.monotonic() - start)))
    disconnect_clients([send_write(server, sql, is_control) for _ in range(20)], is_control)
    start = time.monotonic()
    try:
        cluster.execute_sql("shop", INSERT)
    except RequestError as error:
        raise BugFound(f"with every other client disconnected, a write failed: {error}") from error
    duration = time.monotonic() - start
    [(row_count,)] = cluster.execute_sql("shop", COUNT)
    summary = f"{row_count - 2} writes of disconnected clients committed, and a new write waited {duration:.1f} s"
    if row_count - 2 > 1:
        raise BugFound(summary)
    return summary


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    server = cluster.start_servers(3)[0]
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE payments (id)")
    if "--lock" in sys.argv:
        return check_write_lock(cluster, server, is_control)
    holder = cluster.open_stream("shop")
    holder.execute_sql("BEGIN IMMEDIATE")
    disconnect_clients([send_write(server, INSERT, is_control)], is_control)
    time.sleep(2.5)
    assert cluster.execute_sql("shop", COUNT) == [(0,)]
    holder.execute_sql("ROLLBACK", close=True)
    cluster.execute_sql("shop", INSERT)
    time.sleep(1)
    [(row_count,)] = cluster.execute_sql("shop", COUNT)
    if row_count != 1:
        raise BugFound(f"a read 2.5 s after the disconnect found 0 rows; one repeated INSERT left {row_count}")
    return "the write was withdrawn"


run_case(run_scenario)
