"""A write that is abandoned under a refused token blocks every client of its tenant on the proxy for a minute.

The proxy settles the write with that token, gets no verdict, and makes the tenant's later requests wait for its deadline.
The client disconnects during a slow write, just after the revocation of its token. With `--invalid`, the token was never
valid, and the client disconnects before the refusal. With `--expired`, the token expires during the write.
Expected: a client with a valid token is answered. `--control` keeps the first token valid.
"""

import json
import socket
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Stream, run_case
from support.authentication import create_tenant, issue_token, start_cluster
from support.http import build_pipeline
from support.proxy import start_proxy

CASES = [Case(bug=554), Case(bug=554, flags="--invalid"), Case(bug=554, flags="--expired")]
SLOW_WRITE = "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c) INSERT INTO t SELECT count(*) FROM c"


def check_proxy(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, 1, "--wal-size", "8MiB")
    token, address = create_tenant(cluster, "app"), start_proxy(cluster, None)
    is_invalid, is_expired = "--invalid" in sys.argv, "--expired" in sys.argv
    Stream(f"http://{address}/t/app", token).execute_sql("INSERT INTO t VALUES (1)", close=True)
    if is_expired and not is_control:
        token = cluster.run_cli("token", "app", "--expires-in", "2s", *cluster.auth_flags).stdout.strip()
    elif is_invalid and not is_control:
        token = "invalid"
    body = json.dumps(build_pipeline(SLOW_WRITE))
    header = (
        f"POST /t/app/v3/pipeline HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\nUser-Agent: test\r\n"
    )
    request = f"{header}Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    for index in range(200 if is_invalid else 1):
        with socket.create_connection(("127.0.0.1", 8000)) as connection:
            connection.sendall(request)
            time.sleep(index * 0.00001 if is_invalid else 3)
            if not (is_invalid or is_expired or is_control):
                cluster.call_admin("POST", "tenants/app/revoke", {})
    valid_token = issue_token(cluster, "app")
    cluster.execute_sql("app", "INSERT INTO t VALUES (2)", token=valid_token)
    started_at = time.monotonic()
    try:
        Stream(f"http://{address}/t/app", valid_token, timeout=15).execute_sql("SELECT * FROM t", close=True)
    except RequestError as error:
        raise BugFound(f"a direct write succeeded, but a read through the proxy got {error} after 15 s") from error
    return f"the read took {time.monotonic() - started_at:.2f} s"


run_case(check_proxy)
