"""An HTTP client that stops in the middle of a request body or of a response is never disconnected.

It keeps its descriptor, its buffers and a cursor's temporary space for as long as the server runs.

Trigger: clients open cursors and do not read them, as after a frozen process. --max-temporary-size is
lowered to 256 MiB, so that the case needs little disk. One more client sends half of a request body.
Expected: each connection is closed after 620 idle seconds (docs/http-api.md), and sorts of other
tenants work again. The case takes 12 minutes; the variable IDLE_SECONDS shortens it.
Control: the clients close their connections.
"""

import json
import os
import socket
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, Server, run_case

CASES = [Case(bug=64)]

RESOURCES = Resources(seconds=710)

ROWS = "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < {}) SELECT printf('%.1000c', 'a') || x AS v FROM c"
SORT = f"SELECT count(DISTINCT v) FROM ({ROWS.format(9000)})"
IDLE_SECONDS = int(os.environ.get("IDLE_SECONDS", "700"))


def send_post(server: Server, path: str, body: bytes, missing_bytes: int = 0) -> socket.socket:
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.connect((server.host, 8080))
    connection.sendall(
        f"POST {path} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body) + missing_bytes}\r\n\r\n".encode() + body
    )
    return connection


def is_established(connection: socket.socket) -> bool:
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == 1


def stall_clients(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    (server,) = cluster.start_servers(1, "--worker-threads", 2, "--max-temporary-size", "256MiB")
    for tenant in ("a", "b", "c", "bystander"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    cluster.execute_sql("bystander", SORT)
    body, cursors = json.dumps({"batch": {"steps": [{"stmt": {"sql": ROWS.format(15000)}}]}}).encode(), []
    for tenant in "abc" * 5:
        cursors.append(send_post(server, f"/t/{tenant}/v3/cursor", body))
        assert b" 200 " in cursors[-1].recv(20)
    half_request = send_post(server, "/t/a/v3/pipeline", b"{", missing_bytes=100)
    idle_connection = socket.create_connection((server.host, 8080))
    if is_control:
        for connection in cursors:
            connection.close()
    time.sleep(2 if is_control else IDLE_SECONDS)
    try:
        return f"the sort returned {cluster.execute_sql('bystander', SORT)}"
    except RequestError as error:
        raise BugFound(
            f"expected closed connections after 620 s; after {IDLE_SECONDS} s, {sum(map(is_established, cursors))} of "
            f"{len(cursors)} cursors are open (half request: {is_established(half_request)}, connection without a "
            f"request: {is_established(idle_connection)}), and another tenant's sort fails with {error}"
        ) from error


run_case(stall_clients)
