"""After `revoke`, the streams of a closed WebSocket stay open and use up the tenant's limit.

The application disconnects after the revocation and reconnects with a new token. It sends no second `hello`.
`--control` omits the revocation.
"""

import json
import time
from datetime import UTC, datetime

from websockets.sync.client import connect

from harness import BugFound, Case, Cluster, Resources, run_case
from support.clients import create_tenant, create_token, start_cluster

CASES = [Case(bug=263)]

RESOURCES = Resources(seconds=110)

STREAM_COUNT = 200


def send_message(socket, **message: object) -> dict:
    socket.send(json.dumps(message))
    return json.loads(socket.recv(30))


def open_streams(socket) -> list[dict]:
    """Open `STREAM_COUNT` streams with a temporary table each, and return the errors."""
    responses = [
        send_message(socket, type="request", request_id=1, request=request | {"stream_id": stream_id})
        for stream_id in range(STREAM_COUNT)
        for request in ({"type": "open_stream"}, {"type": "sequence", "sql": "CREATE TEMP TABLE draft (body)"})
    ]
    return [response["error"] for response in responses if "error" in response]


def check_reconnect(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    old_token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE note (body)", token=old_token)
    cluster.wait_for_group("acme")
    url = f"ws://{server.host}:8080/t/acme/"
    time.sleep(1.5)
    cutoff = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(3)
    new_token = create_token(cluster, "acme")
    with connect(url, subprotocols=["hrana3"], proxy=None) as socket:
        send_message(socket, type="hello", jwt=old_token)
        assert not (errors := open_streams(socket)), errors[0]
        if not is_control:
            cluster.run_cli("revoke", "acme", "--issued-before", cutoff, "--url", server.url, *cluster.auth_flags)
    start, failures = time.monotonic(), []
    while time.monotonic() - start < 90:
        time.sleep(3)
        with connect(url, subprotocols=["hrana3"], proxy=None) as socket:
            send_message(socket, type="hello", jwt=new_token)
            if not (errors := open_streams(socket)):
                break
            failures.append((time.monotonic() - start, errors))
    if failures:
        raise BugFound(
            f"expected {STREAM_COUNT} streams after the reconnect; {len(failures[0][1])} failed, "
            f"and some until {failures[-1][0]:.0f} s after the disconnect: {failures[0][1][0]}"
        )
    return "every stream opened after the reconnect"


run_case(check_reconnect)
