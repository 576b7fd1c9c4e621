"""An idle WebSocket stream expires after its connection has moved to a new token and the old one is revoked.

`--rotate` retires the old token's key instead. `--control` leaves the old token valid. Run with `$CLIENT_PYTHON`.
"""

import json
import sys
import time
from datetime import UTC, datetime

from websockets.sync.client import connect

from harness import BugFound, Case, Cluster, Resources, run_case
from support.clients import create_tenant, create_token, start_cluster

CASES = [
    Case(bug=244),
    Case(bug=244, flags="--rotate"),
]

RESOURCES = Resources(seconds=90)


def check_idle_stream(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    old_token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE note (body)", token=old_token)
    cluster.wait_for_group("acme")
    admin_flags, key_path = ["--url", server.url, *cluster.auth_flags], cluster.auth_flags[1]
    is_rotation = "--rotate" in sys.argv
    with connect(f"ws://{server.host}:8080/t/acme/", subprotocols=["hrana3"], proxy=None) as socket:

        def send_message(**message: object) -> dict:
            socket.send(json.dumps(message))
            return json.loads(socket.recv(30))

        def send_stream_request(**request: object) -> dict:
            return send_message(type="request", request_id=1, request=request | {"stream_id": 1})

        assert send_message(type="hello", jwt=old_token)["type"] == "hello_ok"
        send_stream_request(type="open_stream")
        assert "error" not in send_stream_request(type="sequence", sql="CREATE TEMP TABLE draft AS SELECT 1")
        time.sleep(1.5)
        cutoff = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        time.sleep(3)
        if is_rotation:
            cluster.run_cli("key", "add", key_path)
            cluster.run_cli("key", "reload", *admin_flags)
        assert send_message(type="hello", jwt=create_token(cluster, "acme"))["type"] == "hello_ok"
        if is_rotation and not is_control:
            cluster.run_cli("key", "retire", key_path)
            cluster.run_cli("key", "reload", *admin_flags)
        elif not is_control:
            cluster.run_cli("revoke", "acme", "--issued-before", cutoff, *admin_flags)
        time.sleep(70)
        response = send_stream_request(type="execute", stmt={"sql": "SELECT * FROM draft"})
    if "error" in response:
        raise BugFound(f"expected the row of the temporary table, got {response['error']}")
    return "the stream has kept its temporary table"


run_case(check_idle_stream)
