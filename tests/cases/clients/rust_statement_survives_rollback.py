"""Rust `libsql`: a statement that is prepared before `transaction()` commits, although that rolls back.

Expected: no row, as on a file. A proxy compares the program's requests with those of a correct one, which runs the
statement on a second connection. `--control` prepares the statement on the transaction.
"""

import os
import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from clients_common import run_client

from harness import BugFound, Cluster, run_case


def check_rollback(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE entries (id)")
    requests, opener = [], urllib.request.build_opener(urllib.request.ProxyHandler({}))

    class RecordingProxy(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            # Only the ROLLBACK has a baton, whose value is random.
            if b"ROLLBACK" not in body and b'"sql"' in body:
                requests.append((self.requestline, self.headers.items(), body))
            with opener.open(server.url + self.path, body) as response:
                self.send_response_only(response.status)
                self.end_headers()
                self.wfile.write(response.read())

    proxy = ThreadingHTTPServer(("127.0.0.1", 0), RecordingProxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()

    def record_requests(target: str) -> list[object]:
        requests.clear()
        program = Path(os.environ["RUST_CLIENT"]).with_name("prepared_statement")
        run_client([str(program), target], DATABASE_URL=f"http://127.0.0.1:{proxy.server_port}/t/acme/")
        return list(requests)

    actual = record_requests("transaction" if is_control else "connection")
    if rows := cluster.execute_sql("acme", "SELECT * FROM entries"):
        relation = "equal" if actual == record_requests("other") else "differ from"
        raise BugFound(
            f"expected no row after rollback(); got {rows}; {len(actual)} requests {relation} a correct program's"
        )
    return "the INSERT was rolled back"


run_case(check_rollback)
