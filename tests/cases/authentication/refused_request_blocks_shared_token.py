"""An abandoned write that servers refuse for its form blocks the proxy's other clients that share its read-only token.

The write is a cursor with a condition of depth 122, which exceeds the parser's limit once the proxy has put it in a pipeline.
Expected: a read with that token is answered. `--control` uses a depth of 120.
"""

import contextlib
import json
import socket
import time

from harness import BugFound, Case, Cluster, RequestError, Stream, run_case
from support.authentication import create_tenant, issue_token, start_cluster
from support.proxy import start_proxy

CASES = [
    Case(
        bug=554,
        expected_failure="a read through the proxy got",
        intermittent="a client must disconnect before the refusal",
    )
]


def check_proxy(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, 1, "--wal-size", "8MiB")
    token, address = create_tenant(cluster, "app"), start_proxy(cluster, None)
    Stream(f"http://{address}/t/app", token).execute_sql("INSERT INTO t VALUES (1)", close=True)
    token, condition = issue_token(cluster, "app", read_only=True), {"type": "is_autocommit"}
    for _ in range(120 if is_control else 122):
        condition = {"type": "not", "cond": condition}
    body = json.dumps({"batch": {"steps": [{"condition": condition, "stmt": {"sql": "INSERT INTO t VALUES (2)"}}]}})
    header = f"POST /t/app/v3/cursor HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n"
    for index in range(200):
        with socket.create_connection(("127.0.0.1", 8000)) as connection, contextlib.suppress(OSError):
            connection.sendall(f"{header}User-Agent: test\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            time.sleep(index * 0.00002)
    started_at = time.monotonic()
    try:
        Stream(f"http://{address}/t/app", token, timeout=15).execute_sql("SELECT * FROM t", close=True)
    except RequestError as error:
        raise BugFound(f"a read through the proxy got {error} after 15 s") from error
    return f"the read took {time.monotonic() - started_at:.2f} s"


run_case(check_proxy)
