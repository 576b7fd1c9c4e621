"""A minimal Hrana client over WebSocket, which needs only the standard library."""

import base64
import json
import os
import socket
import struct
from typing import Any

from harness import Server, decode_value


class WebSocketClient:
    def __init__(self, server: Server, tenant: str, timeout: float = 60):
        self.socket = socket.create_connection((server.host, 8080), timeout)
        self.reader = self.socket.makefile("rb")
        self.request_id = 0
        self.socket.sendall(
            f"GET /t/{tenant}/ HTTP/1.1\r\nHost: {server.host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\nSec-WebSocket-Version: 13\r\n"
            "Sec-WebSocket-Protocol: hrana3\r\n\r\n".encode()
        )
        assert b" 101 " in self.reader.readline()
        while self.reader.readline().strip():
            pass
        self.socket.sendall(self.encode_frame({"type": "hello", "jwt": None}))
        assert self.receive_message()["type"] == "hello_ok"

    @staticmethod
    def encode_frame(message: dict[str, Any]) -> bytes:
        """Return a text frame whose masking key is zero."""
        payload = json.dumps(message).encode()
        return struct.pack("!BBQI", 0x81, 0xFF, len(payload), 0) + payload

    def receive_message(self) -> dict[str, Any]:
        while True:
            opcode, length = self.reader.read(2)
            if length >= 126:
                length = int.from_bytes(self.reader.read(2 if length == 126 else 8), "big")
            payload = self.reader.read(length)
            if opcode == 0x81:
                return json.loads(payload)

    def send_requests(self, *requests: dict[str, Any]) -> list[int]:
        """Send `requests` in one write, and return their ids."""
        ids = list(range(self.request_id, self.request_id + len(requests)))
        self.request_id += len(requests)
        messages = [{"type": "request", "request_id": id, "request": request} for id, request in zip(ids, requests)]
        self.socket.sendall(b"".join(map(self.encode_frame, messages)))
        return ids

    def call_requests(self, *requests: dict[str, Any]) -> list[Any]:
        """Return the rows of each request, or the code of its error."""
        ids, results = self.send_requests(*requests), {}
        while len(results) < len(ids):
            message = self.receive_message()
            if message["type"] == "response_error":
                results[message["request_id"]] = message["error"]["code"]
            else:
                rows = message["response"].get("result", {}).get("rows", [])
                results[message["request_id"]] = [tuple(map(decode_value, row)) for row in rows]
        return [results[id] for id in ids]

    def open_stream(self, stream_id: int = 1) -> None:
        self.call_requests({"type": "open_stream", "stream_id": stream_id})

    def execute_sql(self, *statements: str, stream_id: int = 1) -> list[Any]:
        return self.call_requests(
            *({"type": "execute", "stream_id": stream_id, "stmt": {"sql": sql}} for sql in statements)
        )
