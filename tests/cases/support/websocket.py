"""A Hrana client over WebSocket."""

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


class HranaSocket:
    """A minimal Hrana 3 WebSocket client, with one message in flight."""

    def __init__(self, server: Server, tenant: str):
        self.socket = socket.create_connection((server.host, 8080), timeout=60)
        self.reader, self.request_id = self.socket.makefile("rb"), 0
        self.socket.sendall(
            f"GET /t/{tenant}/ HTTP/1.1\r\nHost: {server.host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n"
            "Sec-WebSocket-Protocol: hrana3\r\n\r\n".encode()
        )
        assert b" 101 " in self.reader.readline()
        while self.reader.readline().strip():
            pass

    def exchange_message(self, message: dict[str, Any] | bytes) -> dict[str, Any]:
        """Send `message` with an all-zero mask, and return the next text frame. Control frames are skipped."""
        payload = message if isinstance(message, bytes) else json.dumps(message).encode()
        size = bytes([0x80 | len(payload)]) if len(payload) < 126 else b"\xff" + len(payload).to_bytes(8, "big")
        self.socket.sendall(b"\x81" + size + bytes(4) + payload)
        while True:
            opcode, length = self.reader.read(2)
            if length >= 126:
                length = int.from_bytes(self.reader.read(2 if length == 126 else 8), "big")
            payload = self.reader.read(length)
            if opcode == 0x81:
                return json.loads(payload)

    def send_request(self, request: dict[str, Any]) -> dict[str, Any]:
        self.request_id += 1
        return self.exchange_message({"type": "request", "request_id": self.request_id, "request": request})


def build_hello(token: str) -> dict[str, Any]:
    return {"type": "hello", "jwt": token}


def build_request(request_id: int, **request: Any) -> dict[str, Any]:
    return {"type": "request", "request_id": request_id, "request": request}


def build_execute(request_id: int, **statement: Any) -> dict[str, Any]:
    return build_request(request_id, type="execute", stream_id=1, stmt=statement)


class PipelinedSocket(HranaSocket):
    def receive_outcome(self) -> str:
        """Return the type, request id and error code of the next text frame."""
        while True:
            opcode, length = self.reader.read(2)
            if length >= 126:
                length = int.from_bytes(self.reader.read(2 if length == 126 else 8), "big")
            payload = self.reader.read(length)
            if opcode == 0x81:
                message = json.loads(payload)
                fields = [message["type"], message.get("request_id"), message.get("error", {}).get("code")]
                return " ".join(str(field) for field in fields if field is not None)

    def exchange_messages(self, *messages: dict[str, Any]) -> list[str]:
        """Return one outcome for each message, in the order of arrival."""
        self.socket.sendall(b"".join(map(WebSocketClient.encode_frame, messages)))
        return [self.receive_outcome() for _ in messages]


class WebSocket:
    def __init__(self, server: Server, tenant: str, timeout: float = 60):
        self.socket = socket.create_connection((server.host, 8080), timeout)
        self.socket.sendall(
            f"GET /t/{tenant}/ HTTP/1.1\r\nHost: {server.host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n"
            "Sec-WebSocket-Protocol: hrana3\r\n\r\n".encode()
        )
        self.reader = self.socket.makefile("rb")
        status_line = self.reader.readline()
        assert b" 101 " in status_line, status_line
        while self.reader.readline() != b"\r\n":
            pass

    def send_text(self, payload: bytes) -> None:
        """Send one text frame. Its mask is zero, which leaves `payload` unchanged."""
        self.socket.sendall(struct.pack(">BBQI", 0x81, 0xFF, len(payload), 0) + payload)

    def send_message(self, message: dict) -> None:
        self.send_text(json.dumps(message).encode())

    def receive_frame(self) -> tuple[int, bytes]:
        """Return the opcode and payload of the next frame that is not a ping."""
        while True:
            header = self.reader.read(2)
            if len(header) < 2:
                raise ConnectionError("the server closed the connection")
            length = header[1] & 0x7F
            if length >= 126:
                length = int.from_bytes(self.reader.read(2 if length == 126 else 8), "big")
            payload = self.reader.read(length)
            if header[0] & 0x0F != 9:
                return header[0] & 0x0F, payload

    def close(self) -> None:
        self.reader.close()
        self.socket.close()
