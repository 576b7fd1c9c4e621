"""After `revoke`, an open WebSocket still gets rows from `fetch_cursor`.

Trigger: a client opens a cursor over 20,000 rows and fetches none. `revoke` exits with 0. The client then fetches.
The rows are those of the cursor's snapshot, which the front end has spooled and serves without a revocation check.

Expected (S12): "requests with those tokens fail with `AUTH_JWT_INVALID`, also on open WebSockets".
`--control` sends `execute` in place of the cursor.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.websocket import HranaSocket

CASES = [Case(bug=54)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    (server,) = cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    token = cluster.run_cli("token", "acme", *cluster.auth_flags).stdout.strip()
    rows_sql = "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 20000) SELECT id FROM ids"
    cluster.execute_sql("acme", f"CREATE TABLE secrets AS {rows_sql}", token=token)
    socket = HranaSocket(server, "acme")
    socket.exchange_message({"type": "hello", "jwt": token})
    socket.send_request({"type": "open_stream", "stream_id": 1})
    statement = {"sql": "SELECT * FROM secrets"}
    request = {"type": "execute", "stream_id": 1, "stmt": statement}
    if not is_control:
        batch = {"steps": [{"stmt": statement}]}
        socket.send_request({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": batch})
        request = {"type": "fetch_cursor", "cursor_id": 1, "max_count": 30000}
    cluster.run_cli("revoke", "acme", "--url", server.url, *cluster.auth_flags)
    time.sleep(10)
    response = socket.send_request(request)
    if response["type"] == "response_ok":
        row_count = sum(entry["type"] == "row" for entry in response["response"]["entries"])
        raise BugFound(f"expected AUTH_JWT_INVALID 10 s after `revoke`; got {row_count} rows")
    assert response["error"]["code"] == "AUTH_JWT_INVALID", response
    return "the request was refused"


run_case(run_scenario)
