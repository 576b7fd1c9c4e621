"""After `revoke`, a WebSocket through the proxy still gets rows from `fetch_cursor`. This is bug 54 in the proxy.

Trigger: a client opens a cursor over 20,000 rows and fetches none. `revoke` succeeds. The client then fetches.
With `--expire`, the token expires instead.

Expected (S4): "requests with those tokens fail with `AUTH_JWT_INVALID`, also on open WebSockets".
`--control` connects to the server instead of the proxy.
"""

import sys
import time

from harness import BugFound, Case, Cluster, run_case
from support.authentication import create_tenant, issue_token, start_cluster
from support.proxy import start_proxy_server
from support.websocket import HranaSocket

CASES = [Case(bug=354), Case(bug=354, flags="--expire")]
ROWS_SQL = "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 20000) SELECT id FROM ids"


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    (server,) = start_cluster(cluster, 1)
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", f"INSERT INTO t {ROWS_SQL}", token=token)
    front_end = server if is_control else start_proxy_server(cluster)
    if "--expire" in sys.argv:
        token = issue_token(cluster, "acme", expires_in="4s")
    socket = HranaSocket(front_end, "acme")
    socket.exchange_message({"type": "hello", "jwt": token})
    socket.send_request({"type": "open_stream", "stream_id": 1})
    batch = {"steps": [{"stmt": {"sql": "SELECT * FROM t"}}]}
    response = socket.send_request({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": batch})
    assert response["type"] == "response_ok", response
    if "--expire" not in sys.argv:
        cluster.call_admin("POST", "tenants/acme/revoke")
    time.sleep(8)
    response = socket.send_request({"type": "fetch_cursor", "cursor_id": 1, "max_count": 30000})
    if response["type"] == "response_ok":
        row_count = sum(entry["type"] == "row" for entry in response["response"]["entries"])
        raise BugFound(f"expected a refusal 8 s after the token became invalid; got {row_count} rows")
    assert response["error"]["code"] in ("AUTH_JWT_INVALID", "AUTH_JWT_EXPIRED"), response
    return "the request was refused"


run_case(run_scenario)
