"""A server starts beside a running one with the same node id, if each listing corrupts the record of that one.

A proxy in front of the store inverts one bit of that key for the starting server. With `--old`, the running server has
another node id, and is of release 0.1.0 (`PAGEFILL_OLD_BINARY`). Expected: the start fails. `--control` flips no bit.
"""

import http.client
import os
import re
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import BINARY, STORE_URL, BugFound, Case, Cluster, Server, run_case, send_request

CASES = [
    Case(bug=241),
    Case(bug=241, flags="--old"),
]


def start_corrupting_proxy(key: bytes, corrupt_key: bytes) -> str:
    class CorruptingProxy(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            connection = http.client.HTTPConnection(STORE_URL.removeprefix("http://"))
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            self.send_response_only(response.status)
            for name, value in [*response.getheaders(), ("Connection", "close")]:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.read().replace(b"<Key>" + key, b"<Key>" + corrupt_key))
            connection.close()

        do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = forward_request

    proxy = ThreadingHTTPServer(("127.0.0.1", 0), CorruptingProxy)
    proxy.socket.listen(2048)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{proxy.server_port}"


def check_start(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--first-byte-ms", "2-5")
    is_old = "--old" in sys.argv
    first = cluster.start_server("s1", binary=os.environ["PAGEFILL_OLD_BINARY"] if is_old else BINARY)
    listing = send_request("GET", f"{STORE_URL}/pagefill?list-type=2&prefix=nodes/")[1]
    [key] = re.findall(rb"<Key>([^<]*s1,[^<]*)</Key>", listing.encode())
    corrupt_key = bytearray(key)
    # The result is another base64 digit, and encodes a wrong length of the node id.
    corrupt_key[key.rindex(b",") + 1] ^= 0 if is_control else 0x20
    cluster.store_flags[-1] = start_corrupting_proxy(key, bytes(corrupt_key))
    node_id = "s2" if is_old else "s1"
    cluster.servers[node_id] = Server(node_id, 2, "s2", cluster.directory / "s2", cluster.directory / f"{node_id}.log")
    try:
        cluster.start_server(node_id)
    except RuntimeError as error:
        assert re.search("earlier release|is in use|listing is corrupt", str(error)), error
        return "the second server refused to start"
    assert first.is_running()
    raise BugFound(f"expected a refusal; the server started beside one {'of 0.1.0' if is_old else 'with its node id'}")


run_case(check_start)
