"""HTTP calls with headers, and builders of Hrana requests."""

import contextlib
import http.client
import json
import socket
import threading
import time
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

from harness import Server, send_request
from support.sql import CLOSE, build_requests


def start_partial_request(
    host: str, request_line: str, token: str | None, length: int, sent_length: int
) -> socket.socket:
    """Send the headers of a request whose body has `length` bytes, and `sent_length` of those."""
    connection = socket.create_connection((host, 8080), timeout=10)
    authorization = f"Authorization: Bearer {token}\r\n" if token else ""
    head = f"{request_line} HTTP/1.1\r\nHost: {host}\r\n{authorization}Content-Length: {length}\r\n\r\n"
    with contextlib.suppress(OSError):
        connection.sendall(head.encode() + b" " * sent_length)
    return connection


@dataclass
class Response:
    """`status` is 0 if no response arrived, and -1 if the connection was refused."""

    status: int
    text: str
    headers: dict[str, str] = field(default_factory=dict)

    def decode_json(self) -> Any:
        return json.loads(self.text)

    def get_error_code(self) -> str | None:
        """Return the code of the request's error, or of the first statement's error."""
        if self.status <= 0:
            return {0: "TRANSPORT", -1: "NOT_SENT"}[self.status]
        try:
            outcome = get_outcome(self.status, self.decode_json())
        except (ValueError, KeyError, TypeError):
            return None if self.status < 300 else f"HTTP_{self.status}"
        return None if outcome == "ok" else outcome


def send_http(
    method: str,
    url: str,
    body: Any = None,
    token: str | None = None,
    headers: dict[str, Any] | None = None,
    timeout: float = 70,
) -> Response:
    """Unlike `send_request`, this takes and returns headers, and reports a transport error in the response."""
    parts = urlsplit(url)
    path = parts.path + (f"?{parts.query}" if parts.query else "")
    headers = (
        {"Content-Type": "application/json"} | (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
    )
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout)
    try:
        connection.connect()
    except OSError as error:
        return Response(-1, repr(error))
    try:
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        connection.request(method, path, payload, headers)
        response = connection.getresponse()
        text = response.read().decode(errors="replace")
        return Response(response.status, text, {name.lower(): value for name, value in response.getheaders()})
    except TimeoutError as error:
        return Response(0, f"client timeout: {error!r}")
    except (OSError, http.client.HTTPException) as error:
        return Response(0, repr(error))
    finally:
        connection.close()


def build_pipeline(*statements: str, baton: str | None = None, close: bool = True) -> dict[str, Any]:
    requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
    return {"baton": baton, "requests": requests + [{"type": "close"}] * close}


PIPELINE_PATH = "/t/app/v3/pipeline"


def get_address(server: Server) -> str:
    return f"{server.host}:8080"


def post_json(
    address: str, path: str, body: Any, headers: dict[str, str] | None = None, timeout: float = 90
) -> tuple[int, Any]:
    """Return the status and the JSON body. Raise `TimeoutError` and disconnect after `timeout` seconds."""
    connection = http.client.HTTPConnection(address, timeout=timeout)
    try:
        connection.request("POST", path, json.dumps(body), headers or {})
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    finally:
        connection.close()


def post_statements(address: str, *statements: str, **options: Any) -> str:
    """Run `statements` on a new stream of `app`, and return "ok" or the first error code."""
    body = {"requests": [*build_requests(*statements), CLOSE]}
    return get_outcome(*post_json(address, PIPELINE_PATH, body, **options))


def get_outcome(status: int, response: Any) -> str:
    """Return "ok", or the first error code in the response to a pipeline."""
    if status != 200:
        return response["code"]
    return next((result["error"]["code"] for result in response["results"] if result["type"] == "error"), "ok")


class PingMonitor:
    """Measures the latency of a server's `/ping`, which needs only an async worker."""

    def __init__(self, server: Server):
        self.url, self.max_seconds, self.stopped = f"{server.url}/ping", 0.0, threading.Event()
        self.thread = threading.Thread(target=self.send_pings, daemon=True)
        self.thread.start()

    def send_pings(self) -> None:
        for _ in range(5000):
            started_at = time.monotonic()
            send_request("GET", self.url)
            self.max_seconds = max(self.max_seconds, time.monotonic() - started_at)
            if self.stopped.wait(0.02):
                return

    def stop_pings(self) -> float:
        """Return the maximum latency in seconds."""
        self.stopped.set()
        self.thread.join()
        return self.max_seconds


def send_pipeline(server: Server, tenant: str, *statements: str, **options: Any) -> Response:
    """`options` are those of `send_http`."""
    return send_http("POST", f"{server.url}/t/{tenant}/v3/pipeline", build_pipeline(*statements), **options)
