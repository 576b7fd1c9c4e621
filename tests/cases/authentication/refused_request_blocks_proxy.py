"""An abandoned write that servers refuse for its form still blocks every client of its tenant on the proxy for a minute.

A server refuses the settlement as it does the write, and only 401 and 403 end the wait. By default the token is revoked, and
the write is a cursor with a condition of depth 122, which exceeds the parser's limit once the proxy has put it in a pipeline.
With `--read-only`, the token is read-only. With `--header`, the token is invalid, and so long that a server answers 431.
Expected: a client with a valid token is answered. `--control` uses a depth of 120, or a shorter token.
"""

import contextlib
import json
import socket
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Stream, run_case
from support.authentication import create_tenant, issue_token, start_cluster
from support.proxy import start_proxy

CASES = [Case(bug=554), Case(bug=554, flags="--read-only"), Case(bug=554, flags="--header")]


def check_proxy(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, 1, "--wal-size", "8MiB")
    token, address = create_tenant(cluster, "app"), start_proxy(cluster, None)
    Stream(f"http://{address}/t/app", token).execute_sql("INSERT INTO t VALUES (1)", close=True)
    depth = 120 if is_control else 122
    if "--header" in sys.argv:
        depth = 0
    elif "--read-only" in sys.argv:
        token = issue_token(cluster, "app", read_only=True)
    else:
        cluster.call_admin("POST", "tenants/app/revoke", {})
    condition = {"type": "is_autocommit"}
    for _ in range(depth):
        condition = {"type": "not", "cond": condition}
    body = json.dumps({"batch": {"steps": [{"condition": condition, "stmt": {"sql": "INSERT INTO t VALUES (2)"}}]}})
    for index in range(200):
        if "--header" in sys.argv:
            token = "x" * (200_000 if is_control else 417_600 + index % 5 * 20_000)
        header = f"POST /t/app/v3/cursor HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n"
        with socket.create_connection(("127.0.0.1", 8000)) as connection, contextlib.suppress(OSError):
            connection.sendall(f"{header}User-Agent: test\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            time.sleep(index * 0.00002)
    valid_token = issue_token(cluster, "app")
    cluster.execute_sql("app", "INSERT INTO t VALUES (3)", token=valid_token)
    started_at = time.monotonic()
    try:
        Stream(f"http://{address}/t/app", valid_token, timeout=15).execute_sql("SELECT * FROM t", close=True)
    except RequestError as error:
        raise BugFound(f"a direct write succeeded, but a read through the proxy got {error} after 15 s") from error
    return f"the read took {time.monotonic() - started_at:.2f} s"


run_case(check_proxy)
