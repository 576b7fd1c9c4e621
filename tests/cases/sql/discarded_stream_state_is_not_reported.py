"""A lone BEGIN or `PRAGMA foreign_keys = OFF` succeeds although its stream closes right after it.

Trigger: the statement is sent alone, and the following statements use a new stream, as in clients that open a stream
for each statement. The close arrives 5 ms after a BEGIN or 300 ms after a pragma over WebSocket, or the statement
goes to `v1/execute`.

Expected: STREAM_STATE_DISCARDED (docs/sql.md), so that no ROLLBACK misses a row and no DELETE cascades.
`--control` sends the statement and the close together, over WebSocket and `v3/pipeline`.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import try_sql
from support.websocket import HranaSocket

CASES = [Case(bug=21)]

PRAGMA_SQL = "PRAGMA foreign_keys = OFF"


def check_discarded_state(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    [server] = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql(
        "app",
        "CREATE TABLE parent(id INTEGER PRIMARY KEY)",
        "CREATE TABLE child(parent_id REFERENCES parent ON DELETE CASCADE)",
    )

    def send_over_websocket(sql: str, close_delay: float) -> str:
        client = HranaSocket(server, "app")
        client.open_stream()
        requests = [{"type": "execute", "stream_id": 1, "stmt": {"sql": sql}}, {"type": "close_stream", "stream_id": 1}]
        if is_control:
            result = client.call_requests(*requests)[0]
            return result or "success"
        [request_id] = client.send_requests(requests[0])
        time.sleep(close_delay)
        client.send_requests(requests[1])
        messages = [client.receive_message(), client.receive_message()]
        [message] = [message for message in messages if message["request_id"] == request_id]
        return message.get("error", {}).get("code", "success")

    def send_over_http(sql: str) -> str:
        if is_control:
            result = try_sql(cluster, "app", sql, via=server)
            return result.code if isinstance(result, RequestError) else "success"
        status, response = send_request("POST", f"{server.url}/t/app/v1/execute", {"stmt": {"sql": sql}})
        return "success" if status == 200 else response["code"]

    senders = {
        "WebSocket BEGIN": lambda: send_over_websocket("BEGIN", 0.005),
        "WebSocket pragma": lambda: send_over_websocket(PRAGMA_SQL, 0.3),
        "HTTP BEGIN": lambda: send_over_http("BEGIN"),
        "HTTP pragma": lambda: send_over_http(PRAGMA_SQL),
    }
    results = {}
    for name, send_statement in senders.items():
        cluster.execute_sql(
            "app", "DELETE FROM parent", "INSERT INTO parent VALUES (1)", "INSERT INTO child VALUES (1)"
        )
        results[name] = send_statement()
        if results[name] == "success":
            cluster.execute_sql("app", "DELETE FROM parent")
            if "BEGIN" in name:
                try_sql(cluster, "app", "ROLLBACK", via=server)
            results[name] += f", then {cluster.execute_sql('app', 'SELECT count(*) FROM child')[0][0]} of 1 child rows"
    if set(results.values()) != {"STREAM_STATE_DISCARDED"}:
        raise BugFound(f"expected STREAM_STATE_DISCARDED, got {results}")
    return str(results)


run_case(check_discarded_state)
