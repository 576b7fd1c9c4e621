"""A request with an `Idempotency-Key` must be applied once over HTTP, also across an upgrade.

Expected: every copy gets the first response, whichever release ran the first.
"""

import http.client
import json
import os
import signal
import time
from typing import Any

from harness import BugFound, Case, Cluster, Server, run_case

CASES = [Case()]

PREVIOUS_BINARY = os.environ["PAGEFILL_PREVIOUS_BINARY"]
INSERT = "INSERT INTO item VALUES (random()) RETURNING id"
LARGE_INSERT = "INSERT INTO item VALUES (1) RETURNING hex(randomblob(4000000))"


def send_copy(
    server: Server, path: str, key: str, sql: str = INSERT, attempt: str | None = None
) -> tuple[int, Any, http.client.HTTPMessage]:
    body = {"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}], "batch": {"steps": []}}
    headers = {"Idempotency-Key": key} | ({"Pagefill-Attempt": attempt} if attempt else {})
    connection = http.client.HTTPConnection(server.host, 8080, timeout=60)
    try:
        connection.request("POST", f"/t/acme/{path}", json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read()), response.headers
    finally:
        connection.close()


def check_error(result: tuple[int, Any, http.client.HTTPMessage], status: int, code: str) -> None:
    if (result[0], result[1].get("code")) != (status, code):
        raise BugFound(f"expected {status} {code}, got {str(result[:2])[:300]}")


def check_row_count(cluster: Cluster, expected: int) -> None:
    if (rows := cluster.execute_sql("acme", "SELECT count(*) FROM item")) != [(expected,)]:
        raise BugFound(f"expected {expected} rows, got {rows}")


def check_keys(cluster: Cluster, _is_control: bool) -> None:
    cluster.start_store("--no-fsync")
    old_server = cluster.start_server("old", binary=PREVIOUS_BINARY)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE item (id)")
    servers = [cluster.start_server(f"s{index}") for index in range(4)]
    assert cluster.call_admin("GET", "tenants/acme")["owner"] == "old"
    first_response = send_copy(servers[0], "v3/pipeline", "a")[:2]
    old_server.stop_process(signal.SIGTERM)
    if (response := send_copy(servers[1], "v3/pipeline", "a")[:2]) != first_response or response[0] != 200:
        raise BugFound(f"expected {first_response} after the upgrade, got {response}")
    check_row_count(cluster, 1)
    owner, standby, _ = cluster.wait_for_group("acme")
    future_attempt = f"first; time={time.time_ns() // 1_000_000 + 60_000}"
    refusal = send_copy(owner, "v3/keyed/pipeline", "b", attempt=future_attempt)
    check_error(refusal, 500, "OUTCOME_UNKNOWN")
    if refusal[2]["Pagefill-Key-Refused"] != "undecided":
        raise BugFound(f"expected Pagefill-Key-Refused, got {refusal[2]}")
    origin = f"time={refusal[2]['Pagefill-Time']}; position={refusal[2]['Pagefill-Position']}"
    expected_responses = [
        send_copy(owner, "v3/pipeline", '"c"')[:2],
        send_copy(owner, "v3/keyed/pipeline", "d", LARGE_INSERT, f"first; {origin}")[:2],
    ]
    owner.stop_process(wipe_disk=True)
    for server in filter(Server.is_running, servers):
        responses = [
            send_copy(server, "v2/pipeline", "c")[:2],
            send_copy(server, "v3/keyed/pipeline", "d", LARGE_INSERT, f"repeat; {origin}")[:2],
        ]
        if responses != expected_responses or any(status != 200 for status, _ in responses):
            raise BugFound(f"expected {str(expected_responses)[:300]}, got {str(responses)[:300]}")
    check_error(send_copy(standby, "v3/pipeline", "c", "SELECT 1"), 422, "IDEMPOTENCY_KEY_REUSED")
    for kind in ("settle", "first"):
        check_error(send_copy(standby, "v3/keyed/pipeline", "e", attempt=f"{kind}; {origin}"), 409, "NOT_APPLIED")
    for path, key, attempt in (("v3/cursor", "f", None), ("v3/pipeline", "", None), ("v3/pipeline", "f", "first")):
        check_error(send_copy(standby, path, key, attempt=attempt), 400, "INVALID_REQUEST")
    check_row_count(cluster, 3)


run_case(check_keys)
