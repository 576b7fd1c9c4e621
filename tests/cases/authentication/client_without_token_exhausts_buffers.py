"""Through the proxy, a client without a token makes a tenant's large writes fail, and allocates memory without a limit.

Trigger: it begins requests for `acme` and stops before the last byte of each body. They fill the tenant's 1 GiB of
buffers, so a write of 100 KB with a valid token gets `OVERLOADED` for as long as they stay.
With `--revoked`, a revoked token does the same on a server.
With `--websocket`, 40 WebSockets without a token each send one `store_sql` of 30 MiB to the proxy.

Expected (S2, S4, X2, N5): such a client is refused, and affects no other. "A WebSocket's token is checked at its first
request." `--control` sends the requests without a token to the server.
"""

import contextlib
import sys
import time

from harness import BugFound, Case, Cluster, Resources, Server, run_case
from support.authentication import create_tenant, issue_token, start_cluster
from support.http import build_pipeline, send_http, start_partial_request
from support.processes import read_process_resident_mib
from support.proxy import start_proxy_server
from support.websocket import HranaSocket, build_hello

CASES = [
    Case(bug=355),
    Case(bug=355, flags="--revoked"),
    Case(bug=355, flags="--websocket"),
]
RESOURCES = Resources(memory_gib=2)
BODY_LENGTHS = [32 << 20] * 31 + [8 << 20] * 4 + [1 << 20] * 8 + [96 << 10] * 12


def store_sql_without_token(front_end: Server) -> str:
    sockets, accepted_count = [], 0
    for _ in range(40):
        sockets.append(socket := HranaSocket(front_end, "acme"))
        with contextlib.suppress(OSError):
            socket.exchange_message(build_hello())
            response = socket.send_request({"type": "store_sql", "sql_id": 1, "sql": "x" * (30 << 20)})
            accepted_count += response["type"] == "response_ok"
    resident_mib = read_process_resident_mib(front_end.process.pid)
    if resident_mib > 512:
        raise BugFound(
            f"expected refusals; {accepted_count} of 40 succeeded, and {front_end.node_id} has {resident_mib} MiB"
        )
    return f"{front_end.node_id} has {resident_mib} MiB"


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    (server,) = start_cluster(cluster, 1)
    token, invalid_token = create_tenant(cluster, "acme"), None
    if "--revoked" in sys.argv and not is_control:
        cluster.call_admin("POST", "tenants/acme/revoke")
        token, invalid_token = issue_token(cluster, "acme"), token
    front_end = server if is_control or invalid_token else start_proxy_server(cluster)
    if "--websocket" in sys.argv:
        return store_sql_without_token(front_end)
    connections = []
    for length in BODY_LENGTHS:
        request_line = "POST /t/acme/v3/pipeline"
        connections.append(start_partial_request(front_end.host, request_line, invalid_token, length, length - 1))
        time.sleep(0.05)
    body, codes = build_pipeline(f"INSERT INTO t VALUES ('{'x' * 100_000}')"), []
    for _ in range(5):
        time.sleep(1)
        codes.append(send_http("POST", f"{front_end.url}/t/acme/v3/pipeline", body, token).get_error_code())
    if any(codes):
        raise BugFound(f"expected five writes with a valid token to succeed on {front_end.node_id}; got {codes}")
    return "the writes succeeded"


run_case(run_scenario)
