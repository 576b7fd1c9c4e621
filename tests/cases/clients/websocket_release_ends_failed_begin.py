"""On a WebSocket, statements autocommit after a failed BEGIN if a RELEASE came with it, or if a cursor ran it.

BEGIN IMMEDIATE is misspelled, so that it fails at once. Each transaction then credits an account and rolls back.
`--control` sends the same batch without the savepoint. Needs a CLIENT_PYTHON with `websockets`.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client

CASES = [Case(bug=125)]

CLIENT_SOURCE = """
import json, os
from websockets.sync.client import connect

variant, begin = os.environ["VARIANT"], os.environ["BEGIN"]
debit = f"INSERT INTO entries VALUES ('{variant}', -10)"
nested = [begin, "SAVEPOINT a", debit, "RELEASE a"]
build_batch = lambda statements: {"steps": [{"stmt": {"sql": sql}} for sql in statements]}
build_execute = lambda sql: {"type": "execute", "stmt": {"sql": sql}}
first_requests = {
    "control": [{"type": "batch", "batch": build_batch([begin, debit])}],
    "batch": [{"type": "batch", "batch": build_batch(nested)}],
    "sequence": [{"type": "sequence", "sql": ";".join(nested)}],
    "execute": list(map(build_execute, nested)),
    "cursor": [
        {"type": "open_cursor", "cursor_id": 1, "batch": build_batch([begin, debit])},
        {"type": "fetch_cursor", "cursor_id": 1, "max_count": 100},
        {"type": "close_cursor", "cursor_id": 1},
    ],
}[variant]
later_requests = [build_execute(f"INSERT INTO entries VALUES ('{variant}', 10)"), build_execute("ROLLBACK")]
with connect(os.environ["URL"], subprotocols=["hrana3"]) as socket:
    socket.send('{"type": "hello"}')
    socket.recv()
    request_id = 0
    # The later requests get a pipeline of their own, as they do when they arrive while the first ones run.
    for requests in [[{"type": "open_stream"}, *first_requests], later_requests]:
        for request in requests:
            request_id += 1
            socket.send(json.dumps({"type": "request", "request_id": request_id, "request": request | {"stream_id": 1}}))
        for request in requests:
            socket.recv()
print("null")
"""


def check_autocommit(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE entries (variant, amount)")
    for variant in ["control"] if is_control else ["batch", "sequence", "execute", "cursor"]:
        url = f"ws://{server.host}:8080/t/acme/"
        run_client(build_python_command(cluster, CLIENT_SOURCE), URL=url, VARIANT=variant, BEGIN="BEGIN IMEDIATE")
    if rows := cluster.execute_sql("acme", "SELECT * FROM entries"):
        raise BugFound(f"expected statements after a failed BEGIN to fail until ROLLBACK; they committed {rows}")
    return "nothing was committed"


run_case(check_autocommit)
