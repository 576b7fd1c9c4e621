"""An HTTP proxy on loopback that fails the requests to a cluster on demand."""

import http.client
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from cluster import TIMEOUT_SECONDS

HEADERS = ["pagefill-time", "pagefill-position", "pagefill-key-refused"]
OBSOLETE_KEY_BODY = b'{"code": "OUTCOME_UNKNOWN", "message": "the key is obsolete"}'

Response = tuple[int, bytes]
# Takes a request's body and a function that sends one to the server. None closes the socket.
Fault = Callable[[bytes, Callable[[bytes], Response]], Response | None]


def lose_response(body: bytes, forward: Callable[[bytes], Response]) -> None:
    forward(body)


def create_refusal(status: int, response_body: bytes) -> Fault:
    return lambda body, forward: (status, response_body)


REFUSE_REQUEST = create_refusal(429, b'{"code": "OVERLOADED", "message": "try again"}')


class Handler(BaseHTTPRequestHandler):
    server: "FaultProxy"
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward_request(self, body: bytes) -> Response:
        headers = dict(self.headers) | {"content-length": str(len(body))}
        for address in self.server.upstream_addresses:
            upstream = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
            with closing(upstream):
                try:
                    upstream.connect()
                except ConnectionRefusedError:
                    continue
                upstream.request("POST", self.path, body, headers)
                response = upstream.getresponse()
                self.response_headers = {
                    name: value for name, value in response.getheaders() if name in HEADERS
                }
                return response.status, response.read()
        raise ConnectionRefusedError

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["content-length"]))
        self.response_headers = {}
        is_repeat = not self.headers.get("pagefill-attempt", "first").startswith("first")
        if is_repeat and not self.server.forwards_repeats:
            self.response_headers = {"pagefill-key-refused": "obsolete"}
            self.send_body(500, OBSOLETE_KEY_BODY)
            return
        # Requests for the time and heartbeats are not recorded.
        if body and not self.path.endswith("/heartbeat"):
            self.server.request_bodies.append(body)
        text, fault = self.server.rule
        self.close_connection = True
        with suppress(OSError, http.client.HTTPException):
            if fault and text.encode() in body:
                response = fault(body, self.forward_request)
            else:
                response = self.forward_request(body)
            if response is not None:
                self.send_body(*response)
                self.close_connection = False

    def send_body(self, status: int, body: bytes) -> None:
        self.send_response_only(status)
        for name, value in self.response_headers.items():
            self.send_header(name, value)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def setup(self) -> None:
        super().setup()
        self.server.socket_count += 1


class FaultProxy(ThreadingHTTPServer):
    """Sends each request to the first server that is up. Closes the socket if that server does."""

    def __init__(self, *upstream_addresses: str) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.upstream_addresses = upstream_addresses
        self.address = f"127.0.0.1:{self.server_address[1]}"
        # Otherwise it refuses each further copy of a key as obsolete, so no driver hides a fault.
        self.forwards_repeats = False
        self.rule: tuple[str, Fault | None] = ("", None)
        self.request_bodies: list[bytes] = []
        self.socket_count = 0
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *exception_info: object) -> None:
        self.shutdown()
        self.server_close()

    @contextmanager
    def fail_requests(self, text: str, fault: Fault) -> Iterator[None]:
        """Applies `fault` to every request whose body contains `text`, retries included."""
        self.rule = (text, fault)
        try:
            yield
        finally:
            self.rule = ("", None)

    @contextmanager
    def interrupt_request(self, text: str) -> Iterator[None]:
        """Raises KeyboardInterrupt in the main thread once the server has run such a request."""
        is_handled = threading.Event()

        def raise_interrupt(*arguments: Any) -> None:
            is_handled.set()
            raise KeyboardInterrupt

        def send_signal(body: bytes, forward: Callable[[bytes], Response]) -> None:
            self.rule = ("", None)
            forward(body)
            signal.raise_signal(signal.SIGUSR1)
            is_handled.wait(TIMEOUT_SECONDS)

        previous_handler = signal.signal(signal.SIGUSR1, raise_interrupt)
        try:
            with self.fail_requests(text, send_signal):
                yield
        finally:
            signal.signal(signal.SIGUSR1, previous_handler)
