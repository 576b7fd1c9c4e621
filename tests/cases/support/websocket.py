"""A Hrana client over WebSocket, which controls the framing and order of its messages."""

import json
import socket
import struct
from typing import Any

from harness import Server, decode_value

Message = dict[str, Any]

TEXT_OPCODE = 1
PING_OPCODE = 9
CLOSE_FRAME = b"\x88\x80" + bytes(4)


def build_hello(token: str | None = None) -> Message:
    return {"type": "hello", "jwt": token}


def build_request(request_id: int, **request: Any) -> Message:
    return {"type": "request", "request_id": request_id, "request": request}


def build_execute(request_id: int, **statement: Any) -> Message:
    return build_request(request_id, type="execute", stream_id=1, stmt=statement)


def encode_frame(message: Message | bytes) -> bytes:
    """Return a text frame whose masking key is zero, which leaves the payload unchanged."""
    payload = message if isinstance(message, bytes) else json.dumps(message).encode()
    return struct.pack("!BBQI", 0x80 | TEXT_OPCODE, 0xFF, len(payload), 0) + payload


def describe_outcome(message: Message) -> str:
    """Return the type, request id and error code of `message`."""
    fields = [message["type"], message.get("request_id"), message.get("error", {}).get("code")]
    return " ".join(str(field) for field in fields if field is not None)


class HranaSocket:
    """Connects without sending `hello`. `open_stream` sends it, without a token."""

    def __init__(self, server: Server, tenant: str, timeout: float = 60):
        self.socket = socket.create_connection((server.host, 8080), timeout)
        self.reader = self.socket.makefile("rb")
        self.last_request_id = 0
        self.socket.sendall(
            f"GET /t/{tenant}/ HTTP/1.1\r\nHost: {server.host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n"
            "Sec-WebSocket-Protocol: hrana3\r\n\r\n".encode()
        )
        status_line = self.reader.readline()
        assert b" 101 " in status_line, status_line
        while self.reader.readline().strip():
            pass

    def send_messages(self, *messages: Message | bytes) -> None:
        """Send `messages` in one write."""
        self.socket.sendall(b"".join(map(encode_frame, messages)))

    def receive_frame(self) -> tuple[int, bytes]:
        """Return the opcode and payload of the next frame that is not a ping."""
        while True:
            header = self.reader.read(2)
            if len(header) < 2:
                raise ConnectionError("the server closed the connection")
            opcode, length = header[0] & 0x0F, header[1] & 0x7F
            if length >= 126:
                length = int.from_bytes(self.reader.read(2 if length == 126 else 8), "big")
            payload = self.reader.read(length)
            if opcode != PING_OPCODE:
                return opcode, payload

    def receive_message(self) -> Message:
        while True:
            opcode, payload = self.receive_frame()
            if opcode == TEXT_OPCODE:
                return json.loads(payload)

    def exchange_message(self, message: Message | bytes) -> Message:
        self.send_messages(message)
        return self.receive_message()

    def exchange_messages(self, *messages: Message) -> list[str]:
        """Return `describe_outcome` of one response for each message, in the order of arrival."""
        self.send_messages(*messages)
        return [describe_outcome(self.receive_message()) for _ in messages]

    def send_requests(self, *requests: Message) -> list[int]:
        """Send `requests` in one write, and return their ids."""
        request_ids = [self.last_request_id + index + 1 for index in range(len(requests))]
        self.last_request_id += len(requests)
        self.send_messages(*(build_request(id, **request) for id, request in zip(request_ids, requests)))
        return request_ids

    def send_request(self, request: Message) -> Message:
        """Send `request`, and return the next message."""
        self.send_requests(request)
        return self.receive_message()

    def call_requests(self, *requests: Message) -> list[Any]:
        """Return the rows of each request, or the code of its error."""
        request_ids, results = self.send_requests(*requests), {}
        while len(results) < len(request_ids):
            message = self.receive_message()
            if message["type"] == "response_error":
                results[message["request_id"]] = message["error"]["code"]
            else:
                rows = message["response"].get("result", {}).get("rows", [])
                results[message["request_id"]] = [tuple(map(decode_value, row)) for row in rows]
        return [results[id] for id in request_ids]

    def open_stream(self) -> None:
        """Send `hello`, and open stream 1."""
        assert self.exchange_message(build_hello())["type"] == "hello_ok"
        self.call_requests({"type": "open_stream", "stream_id": 1})

    def execute_sql(self, *statements: str) -> list[Any]:
        return self.call_requests(*({"type": "execute", "stream_id": 1, "stmt": {"sql": sql}} for sql in statements))

    def close(self) -> None:
        self.reader.close()
        self.socket.close()
