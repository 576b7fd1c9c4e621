"""A loopback HTTP proxy that loses requests and responses."""

import http.client
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import urlsplit

HEADERS = ["pagefill-time", "pagefill-position", "pagefill-key-refused"]
OBSOLETE_KEY_BODY = b'{"code": "OUTCOME_UNKNOWN", "message": "the key is obsolete"}'


class Fault(NamedTuple):
    # Whether the first request reaches the server.
    is_forwarded: bool
    # The client gets this status instead of the response, or else a closed socket.
    status: int | None = None
    # If set, it is called, and the client gets nothing until it closes its socket.
    on_silence: Callable[[], object] | None = None


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "FaultProxy"

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["content-length"]))
        if not self.headers.get("pagefill-attempt", "first").startswith("first"):
            self.send_body(500, {"pagefill-key-refused": "obsolete"}, OBSOLETE_KEY_BODY)
            return
        fault, headers = None, {}
        # Requests for the time and heartbeats are neither counted nor failed.
        if body and not self.path.endswith("/heartbeat"):
            fault = None if self.server.spared_count > 0 else self.server.fault
            self.server.spared_count -= 1
            self.server.request_count += 1
        if fault is not None:
            # A second copy would wait for the write lock of the first.
            self.server.fault = fault._replace(is_forwarded=False)
        if fault is None or fault.is_forwarded:
            with closing(http.client.HTTPConnection(self.server.target, timeout=60)) as upstream:
                upstream.request("POST", self.path, body, dict(self.headers))
                response = upstream.getresponse()
                status, body = response.status, response.read()
                headers = {name: value for name, value in response.getheaders() if name in HEADERS}
        if fault is not None and fault.status is not None:
            status, headers, body = fault.status, {}, b"<html>gateway error</html>"
        elif fault is not None:
            self.close_connection = True
            if fault.on_silence is not None:
                fault.on_silence()
                self.rfile.read(1)
            return
        self.send_body(status, headers, body)

    def send_body(self, status: int, headers: dict[str, str], body: bytes) -> None:
        self.send_response_only(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class FaultProxy(ThreadingHTTPServer):
    """Applies `fault` to every request while it is set.

    It refuses each further copy of a key as obsolete, so the driver cannot hide the fault.
    """

    def __init__(self, tenant_url: str) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.target = urlsplit(tenant_url).netloc
        self.url = f"http://127.0.0.1:{self.server_port}{urlsplit(tenant_url).path}"
        self.fault: Fault | None = None
        self.request_count = 0
        # This many requests pass before the fault applies.
        self.spared_count = 0


@contextmanager
def start_proxy(tenant_url: str) -> Iterator[FaultProxy]:
    with FaultProxy(tenant_url) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.01]).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
