"""`import` fails on a store that redirects PutObject with HTTP 307.

Trigger: a proxy answers each request with a redirect to the stand-in.

Expected: the import succeeds. `--control` gives the redirect's target as the endpoint.
"""

import sqlite3
import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import STORE_URL, BugFound, Case, Cluster, run_case

CASES = [Case(bug=259, expected_failure=r"Object: HTTP 307")]


class RedirectHandler(BaseHTTPRequestHandler):
    def send_redirect(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response_only(307)
        self.send_header("Location", STORE_URL + self.path)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = send_redirect


def check_import(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--first-byte-ms", "1-2")
    proxy = ThreadingHTTPServer(("127.0.0.1", 0), RedirectHandler)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    path = cluster.directory / "app.db"
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("CREATE TABLE t(value)")
    endpoint = STORE_URL if is_control else f"http://127.0.0.1:{proxy.server_port}"
    store_flags = ["--store", "s3://pagefill", "--store-endpoint", endpoint]
    result = cluster.run_cli("import", *store_flags, "app", path, check=False)
    if result.returncode != 0:
        raise BugFound(f"expected the import to succeed, got: {result.stderr}")
    return "the import succeeded"


run_case(check_import)
