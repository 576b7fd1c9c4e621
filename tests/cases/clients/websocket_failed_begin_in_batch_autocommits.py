"""On a WebSocket, a statement that was already sent autocommits after a BEGIN that failed in a `batch` or `sequence`.

`--control` sends the BEGIN as an `execute` request. Needs a CLIENT_PYTHON with `websockets`, and repro/clients.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client

CASES = [Case(bug=21)]

CLIENT_SOURCE = """
import json, os
from websockets.sync.client import connect

BEGIN, DEBIT = "BEGIN CONCURRENT", "INSERT INTO entries VALUES (-10)"
steps = [{"stmt": {"sql": BEGIN}}, {"condition": {"type": "ok", "step": 0}, "stmt": {"sql": DEBIT}}]
first_request = {
    "execute": {"stmt": {"sql": BEGIN}}, "batch": {"batch": {"steps": steps}}, "sequence": {"sql": f"{BEGIN}; {DEBIT}"},
}[os.environ["TYPE"]] | {"type": os.environ["TYPE"]}
later_requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in ("INSERT INTO entries VALUES (10)", "ROLLBACK")]
with connect(os.environ["URL"], subprotocols=["hrana3"]) as socket:
    socket.send('{"type": "hello"}')
    socket.recv()
    # Each request gets a pipeline of its own, as it does when it arrives while the previous one runs.
    for request_id, request in enumerate([{"type": "open_stream"}, first_request, *later_requests]):
        socket.send(json.dumps({"type": "request", "request_id": request_id, "request": request | {"stream_id": 1}}))
        socket.recv()
print("null")
"""


def check_autocommit(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE entries (amount)")
    for request_type in ["execute"] if is_control else ["batch", "sequence"]:
        run_client(
            build_python_command(cluster, CLIENT_SOURCE), URL=f"ws://{server.host}:8080/t/acme/", TYPE=request_type
        )
    if rows := cluster.execute_sql("acme", "SELECT amount FROM entries"):
        raise BugFound(f"expected statements after a failed BEGIN to fail until ROLLBACK; they committed {rows}")
    return "nothing was committed"


run_case(check_autocommit)
