"""An HTTP relay that delays or answers selected requests."""

import http.client
import json
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from support.http import get_outcome

HOP_HEADERS = ("connection", "content-length", "transfer-encoding")


@dataclass
class HttpRequest:
    method: str
    path: str
    headers: dict[str, str]
    """The names are in lower case."""
    body: bytes


HttpResponse = tuple[int, list[tuple[str, str]], bytes]

RequestHandler = Callable[[HttpRequest], HttpResponse | None]


def hold_connection(request: HttpRequest) -> None:
    """Send no response for longer than any case runs."""
    time.sleep(300)


def answer_gateway_timeout(request: HttpRequest) -> HttpResponse:
    return 504, [("Content-Type", "text/html")], b"<html><body>504 Gateway Time-out</body></html>"


class HttpRelay:
    """A load balancer that buffers requests, and forwards one even if its client has disconnected.

    Assign `handle_request` to delay, change or answer a request. If it returns `None`, the connection is closed.
    """

    def __init__(self, target_address: str, port: int = 7000, host: str = "127.0.0.1"):
        self.target_address, self.address, self.port = target_address, f"{host}:{port}", port
        self.url = f"http://{self.address}"
        self.handle_request: RequestHandler = self.forward_request
        relay = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def relay_request(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                headers = {name.lower(): value for name, value in self.headers.items()}
                response = relay.handle_request(HttpRequest(self.command, self.path, headers, body))
                if response is None:
                    self.close_connection = True
                    return
                self.send_response_only(response[0])
                for name, value in response[1]:
                    if name.lower() not in HOP_HEADERS or self.command == "HEAD":
                        self.send_header(name, value)
                if self.command != "HEAD":
                    self.send_header("Content-Length", str(len(response[2])))
                self.end_headers()
                self.wfile.write(response[2])

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay_request

        class QuietServer(ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(self, request: Any, client_address: Any) -> None:
                """A client may disconnect before its response."""

        threading.Thread(target=QuietServer((host, port), Handler).serve_forever, daemon=True).start()

    def forward_request(self, request: HttpRequest) -> HttpResponse:
        connection = http.client.HTTPConnection(self.target_address, timeout=90)
        try:
            headers = {name: value for name, value in request.headers.items() if name not in HOP_HEADERS}
            connection.request(request.method, request.path, request.body, headers)
            response = connection.getresponse()
            return response.status, response.getheaders(), response.read()
        finally:
            connection.close()


class DelayedRequest:
    """Makes `relay` hold the first request whose path or body contains `marker`, until `deliver_request`.

    Its client gets `answer_first`, and later requests with `marker` get `answer_copy`.
    """

    def __init__(
        self, relay: HttpRelay, marker: str, answer_copy: RequestHandler, answer_first: RequestHandler = hold_connection
    ):
        self.relay, self.marker, self.answer_copy, self.answer_first = relay, marker.encode(), answer_copy, answer_first
        self.request: HttpRequest | None = None
        self.arrived = threading.Event()
        relay.handle_request = self.handle_request

    def handle_request(self, request: HttpRequest) -> HttpResponse | None:
        if self.marker not in request.path.encode() + request.body:
            return self.relay.forward_request(request)
        if self.arrived.is_set():
            return self.answer_copy(request)
        self.request = request
        self.arrived.set()
        return self.answer_first(request)

    def deliver_request(self) -> str:
        """Send the held request to the server, and return "ok" or the first error code."""
        status, _, body = self.relay.forward_request(self.request)
        return (
            "ok" if status == 200 and self.request.path.endswith("/cursor") else get_outcome(status, json.loads(body))
        )
