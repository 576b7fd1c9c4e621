"""Asynchronous HTTP and WebSocket clients for loopback servers. They never retry a request."""

import asyncio
import json
import re
import struct
from collections import defaultdict


class CallError(Exception):
    """A failed request or statement. `code` is `NOT_SENT` or `NO_RESPONSE` after a transport failure."""

    def __init__(self, code, message="", status=None):
        super().__init__(f"{code}: {message}")
        self.code, self.status = code, status

    @property
    def is_unknown(self):
        return self.code in ("OUTCOME_UNKNOWN", "NO_RESPONSE")


def convert_error(body, status=None):
    if isinstance(body, dict):
        return CallError(body.get("code"), body.get("message"), status)
    return CallError("NOT_JSON", repr(body)[:200], status)


class HttpClient:
    def __init__(self):
        self.idle_connections = defaultdict(list)

    def take_connection(self, address):
        while self.idle_connections[address]:
            reader, writer = self.idle_connections[address].pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        return None

    async def send_request(self, host, method, path, body=None, timeout=90, port=8080):
        """Return the body, decoded if it is JSON. Raise `CallError` for a status of 300 or more."""
        payload = b"" if body is None else json.dumps(body).encode()
        connection, is_sent = self.take_connection((host, port)), False
        try:
            async with asyncio.timeout(timeout):
                connection = connection or await asyncio.open_connection(host, port, limit=1 << 22)
                reader, writer = connection
                is_sent = True
                writer.write(
                    f"{method} {path} HTTP/1.1\r\nHost: {host}\r\nContent-Type: application/json\r\n"
                    "User-Agent: python-asyncio\r\n"
                    f"Content-Length: {len(payload)}\r\n\r\n".encode()
                    + payload
                )
                header = (await reader.readuntil(b"\r\n\r\n")).lower()
                if match := re.search(rb"content-length: (\d+)", header):
                    content = await reader.readexactly(int(match[1]))
                else:
                    chunks = []
                    while b"chunked" in header:
                        length = int(await reader.readline(), 16)
                        chunks.append((await reader.readexactly(length + 2))[:-2])
                        if length == 0:
                            break
                    content = b"".join(chunks)
        except (OSError, EOFError, ValueError) as error:
            if connection:
                connection[1].close()
            raise CallError("NO_RESPONSE" if is_sent else "NOT_SENT", type(error).__name__) from None
        if b"connection: close" in header or len(self.idle_connections[host, port]) > 40:
            writer.close()
        else:
            self.idle_connections[host, port].append(connection)
        status = int(header[9:12])
        response = json.loads(content) if b"application/json" in header else content
        if status >= 300:
            raise convert_error(response, status)
        return response


class WebSocket:
    """One `hrana3` connection."""

    def __init__(self, reader, writer):
        self.reader, self.writer, self.pending, self.last_id, self.is_closed = reader, writer, {}, 0, False
        self.task = asyncio.create_task(self.receive_messages())

    @classmethod
    async def connect(cls, host, tenant):
        try:
            async with asyncio.timeout(30):
                reader, writer = await asyncio.open_connection(host, 8080, limit=1 << 22)
                writer.write(
                    f"GET /t/{tenant}/ HTTP/1.1\r\nHost: {host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                    "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n"
                    "Sec-WebSocket-Protocol: hrana3\r\n\r\n".encode()
                )
                header = await reader.readuntil(b"\r\n\r\n")
        except (OSError, EOFError) as error:
            raise CallError("NOT_SENT", type(error).__name__) from None
        if header[9:12] != b"101":
            writer.close()
            raise CallError("NOT_SENT", header[:20].decode())
        socket = cls(reader, writer)
        socket.send_frame(1, b'{"type":"hello","jwt":null}')
        return socket

    def allocate_id(self):
        self.last_id += 1
        return self.last_id

    def send_frame(self, opcode, payload):
        length = len(payload)
        if length < 126:
            header = struct.pack("!BB", 0x80 | opcode, 0x80 | length)
        elif length < 65536:
            header = struct.pack("!BBH", 0x80 | opcode, 0xFE, length)
        else:
            header = struct.pack("!BBQ", 0x80 | opcode, 0xFF, length)
        self.writer.write(header + bytes(4) + payload)

    def start_request(self, request):
        """Return a future of the response, or of a `CallError` as its result."""
        future = asyncio.get_running_loop().create_future()
        if self.is_closed:
            future.set_result(CallError("NOT_SENT", "the WebSocket is closed"))
            return future
        request_id = self.allocate_id()
        self.pending[request_id] = future
        self.send_frame(1, json.dumps({"type": "request", "request_id": request_id, "request": request}).encode())
        return future

    async def receive_messages(self):
        cause, fragments = "close frame", []
        try:
            while True:
                first, length = await self.reader.readexactly(2)
                if length >= 126:
                    length = int.from_bytes(await self.reader.readexactly(2 if length == 126 else 8), "big")
                payload, opcode = await self.reader.readexactly(length), first & 15
                if opcode == 8:
                    self.send_frame(8, payload[:2])
                    break
                if opcode == 9:
                    self.send_frame(10, payload)
                elif opcode < 2:
                    fragments.append(payload)
                    if first & 0x80:
                        message, fragments = json.loads(b"".join(fragments)), []
                        future = self.pending.pop(message.get("request_id"), None)
                        if future and not future.done():
                            future.set_result(message.get("response") or convert_error(message["error"]))
        except (OSError, EOFError) as error:
            cause = type(error).__name__
        self.is_closed = True
        self.writer.close()
        for future in self.pending.values():
            if not future.done():
                future.set_result(CallError("NO_RESPONSE", f"WebSocket: {cause}"))


def decode_row(row):
    return [int(cell["value"]) if cell["type"] == "integer" else cell.get("value") for cell in row]


def decode_result(result):
    return {"rows": [decode_row(row) for row in result["rows"]], "count": result.get("affected_row_count")}


def decode_batch(result):
    """Return, for each step, its result, a `CallError`, or None if it was skipped."""
    return [
        convert_error(error) if error else step and decode_result(step)
        for step, error in zip(result["step_results"], result["step_errors"])
    ]


def decode_cursor(entries, step_count):
    results, step, rows = [None] * step_count, 0, []
    for entry in entries:
        if entry["type"] == "step_begin":
            step, rows = entry["step"], []
        elif entry["type"] == "row":
            rows.append(decode_row(entry["row"]))
        elif entry["type"] == "step_end":
            results[step] = {"rows": rows, "count": entry["affected_row_count"]}
        elif entry["type"] == "step_error":
            results[entry["step"]] = convert_error(entry["error"])
        else:
            raise convert_error(entry["error"])
    return results


def build_steps(statements, is_chained):
    steps = [{"stmt": {"sql": sql}} for sql in statements]
    for index, step in enumerate(steps[1:] if is_chained else []):
        step["condition"] = {"type": "ok", "step": index}
    return steps


class HttpStream:
    """A Hrana stream over HTTP. `choose_host` selects the server of each request."""

    def __init__(self, http, choose_host, tenant):
        self.http, self.choose_host, self.tenant, self.baton = http, choose_host, tenant, None

    async def post(self, path, body):
        return await self.http.send_request(self.choose_host(), "POST", f"/t/{self.tenant}/{path}", body)

    async def send_requests(self, requests, close):
        body = {"baton": self.baton, "requests": requests + [{"type": "close"}] * close}
        try:
            response = await self.post("v3/pipeline", body)
        except CallError as error:
            return [error] * len(requests)
        self.baton = response["baton"]
        return [entry.get("response") or convert_error(entry["error"]) for entry in response["results"]][
            : len(requests)
        ]

    async def run_statements(self, statements, close=False):
        """Return a result or a `CallError` for each statement."""
        responses = await self.send_requests([{"type": "execute", "stmt": {"sql": sql}} for sql in statements], close)
        return [entry if isinstance(entry, CallError) else decode_result(entry["result"]) for entry in responses]

    async def run_batch(self, statements, is_chained, close=False):
        request = {"type": "batch", "batch": {"steps": build_steps(statements, is_chained)}}
        [entry] = await self.send_requests([request], close)
        return [entry] * len(statements) if isinstance(entry, CallError) else decode_batch(entry["result"])

    async def run_cursor(self, statements, is_chained):
        try:
            text = await self.post(
                "v3/cursor", {"baton": self.baton, "batch": {"steps": build_steps(statements, is_chained)}}
            )
            first, *entries = json.loads(b"[" + text.strip().replace(b"\n", b",") + b"]")
            self.baton = first["baton"]
            return decode_cursor(entries, len(statements))
        except CallError as error:
            return [error] * len(statements)

    async def close_stream(self):
        if self.baton:
            await self.send_requests([], True)


class WebSocketStream(HttpStream):
    def __init__(self, socket):
        self.socket, self.stream_id, self.is_open = socket, socket.allocate_id(), True
        socket.start_request({"type": "open_stream", "stream_id": self.stream_id})

    async def send_requests(self, requests, close):
        futures = [self.socket.start_request(request | {"stream_id": self.stream_id}) for request in requests]
        if close:
            await self.close_stream()
        if futures:
            await asyncio.wait(futures, timeout=90)
        return [future.result() if future.done() else CallError("NO_RESPONSE", "TimeoutError") for future in futures]

    async def run_cursor(self, statements, is_chained):
        cursor_id, entries = self.socket.allocate_id(), []
        request = {
            "type": "open_cursor",
            "cursor_id": cursor_id,
            "batch": {"steps": build_steps(statements, is_chained)},
        }
        [response] = await self.send_requests([request], False)
        while not isinstance(response, CallError) and not response.get("done"):
            response = await self.socket.start_request(
                {"type": "fetch_cursor", "cursor_id": cursor_id, "max_count": 10000}
            )
            if isinstance(response, CallError) and response.code == "NOT_SENT":
                response = CallError("NO_RESPONSE", "the WebSocket closed after open_cursor")
            entries += [] if isinstance(response, CallError) else response["entries"]
        self.socket.start_request({"type": "close_cursor", "cursor_id": cursor_id})
        return (
            [response] * len(statements) if isinstance(response, CallError) else decode_cursor(entries, len(statements))
        )

    async def close_stream(self):
        if self.is_open:
            self.is_open = False
            self.socket.start_request({"type": "close_stream", "stream_id": self.stream_id})
