"""A pipeline that has committed gets `OVERLOADED`, which means "not applied", if its response exceeds the buffer budget.

Expected: `OUTCOME_UNKNOWN`.

Unfinished uploads hold 1,023 MiB of the tenant's 1 GiB. A transaction that has written then sends a large `SELECT` and
its `COMMIT` in one pipeline. `--control` sends no uploads.
"""

import socket
import time
from contextlib import ExitStack

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case

CASES = [Case(bug=167)]

RESOURCES = Resources(memory_gib=2)

UPLOAD_BYTES = 31 << 20
UPLOAD_COUNT = 33


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    [server] = cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE payments (id)")
    header = f"POST /t/shop/v3/pipeline HTTP/1.1\r\nhost: test\r\ncontent-length: {UPLOAD_BYTES + 1}\r\n\r\n"
    with ExitStack() as uploads:
        for _ in range(0 if is_control else UPLOAD_COUNT):
            upload = uploads.enter_context(socket.create_connection((server.host, 8080)))
            upload.sendall(header.encode() + b" " * UPLOAD_BYTES)
        time.sleep(1)
        stream = cluster.open_stream("shop")
        stream.execute_sql("BEGIN", "INSERT INTO payments VALUES (1)")
        requests = [
            {"type": "sequence", "sql": "SAVEPOINT a"},
            {"type": "execute", "stmt": {"sql": "SELECT zeroblob(8000000)"}},
            {"type": "sequence", "sql": "RELEASE a; COMMIT"},
            {"type": "close"},
        ]
        try:
            stream.send_pipeline(requests)
            code = None
        except RequestError as error:
            code = error.code
    assert cluster.execute_sql("shop", "SELECT count(*) FROM payments") == [(1,)]
    if code == "OVERLOADED":
        raise BugFound("the transaction has committed, but its request got OVERLOADED")
    assert code == (None if is_control else "OUTCOME_UNKNOWN"), code
    return f"the transaction has committed, and its request got {code or 'its response'}"


run_case(run_scenario)
