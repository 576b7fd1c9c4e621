"""A batch with a conditional BEGIN commits, and the stream's next write fails with TRANSACTION_ABORTED.

The batch opens a transaction unless one is open: BEGIN if `is_autocommit`, and COMMIT if that BEGIN succeeded.
Expected: the next INSERT succeeds, over HTTP and WebSocket. In `--control` the BEGIN has no condition.
"""

import json

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client

CASES = [Case(bug=148)]

PYTHON_SOURCE = """
import json, os
from websockets.sync.client import connect

with connect(os.environ["URL"], subprotocols=["hrana3"], proxy=None) as socket:
    socket.send(json.dumps({"type": "hello", "jwt": None}))
    socket.recv()
    for index, request in enumerate([{"type": "open_stream"}, *json.loads(os.environ["REQUESTS"])]):
        socket.send(json.dumps({"type": "request", "request_id": index, "request": request | {"stream_id": 1}}))
        response = socket.recv()
print(response)
"""


def check_next_write(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE entries (id)")
    steps = [
        {"stmt": {"sql": "BEGIN"}, "condition": None if is_control else {"type": "is_autocommit"}},
        {"stmt": {"sql": "INSERT INTO entries VALUES (1)"}},
        {"stmt": {"sql": "COMMIT"}, "condition": {"type": "ok", "step": 0}},
    ]
    requests = [
        {"type": "batch", "batch": {"steps": steps}},
        {"type": "execute", "stmt": {"sql": "INSERT INTO entries VALUES (2)"}},
    ]
    command = build_python_command(cluster, PYTHON_SOURCE)
    results = {
        "http": cluster.open_stream("acme").send_pipeline(requests)[-1],
        "ws": run_client(command, URL=f"ws://{server.host}:8080/t/acme/", REQUESTS=json.dumps(requests)),
    }
    assert len(cluster.execute_sql("acme", "SELECT * FROM entries WHERE id = 1")) == 2
    if errors := {name: result["error"] for name, result in results.items() if "error" in result}:
        raise BugFound(f"expected the INSERT after a committed batch to succeed; got {errors}")
    return "both INSERT statements succeeded"


run_case(check_next_write)
