"""A WebSocket's waiting and queued writes still run after its client has disconnected.

Promise (docs/guarantees.md, CHANGELOG.md): "A write whose client disconnects is withdrawn unless it has begun to
commit, and no longer takes the write lock."

Another transaction holds the write lock. A client sends an INSERT and disconnects. A read 2.5 s later shows no row,
so the client repeats the write. With `--lock`, 20 clients each send a write of 1 s and disconnect, and a new write
must then get the lock (bug 61). `--control` sends the same requests over HTTP.
"""

import json
import socket
import struct
import sys
import time

from harness import BugFound, Case, RequestError, run_case

CASES = [
    Case(bug=157),
    Case(bug=157, flags="--lock"),
]


INSERT, COUNT = "INSERT INTO payments VALUES (1)", "SELECT count(*) FROM payments"
SLOW_INSERT = """WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < {})
INSERT INTO payments SELECT count(*) FROM c"""
CLOSE_FRAME = b"\x88\x80" + bytes(4)


def encode_frame(message):
    body = json.dumps(message).ljust(126).encode()
    return struct.pack(">BBH4x", 0x81, 0x80 | 126, len(body)) + body


def send_write(server, sql, uses_http):
    """Return the socket, without waiting for the response."""
    client = socket.create_connection((server.host, 8080))
    execute = {"type": "execute", "stmt": {"sql": sql}}
    if uses_http:
        body = json.dumps({"requests": [execute, {"type": "close"}]})
        client.sendall(
            f"POST /t/shop/v3/pipeline HTTP/1.1\r\nHost: {server.host}\r\nContent-Type: application/json\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        return client
    client.sendall(
        f"GET /t/shop/ HTTP/1.1\r\nHost: {server.host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n"
        "Sec-WebSocket-Protocol: hrana3\r\n\r\n".encode()
    )
    assert b" 101 " in client.recv(4096)
    client.sendall(encode_frame({"type": "hello", "jwt": None}))
    for request_id, request in enumerate([{"type": "open_stream"}, execute]):
        message = {"type": "request", "request_id": request_id, "request": request | {"stream_id": 1}}
        client.sendall(encode_frame(message))
    return client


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
