"""A relay that delays the links between servers."""

import asyncio
import contextlib
import functools
import threading
import time
from collections import defaultdict

from harness import Server


class PeerRelay:
    """Forwards `127.0.3.N:8081` to the peer port of server N, and delays each direction by `delay` seconds."""

    def __init__(self, server_count: int, delay: float):
        self.delay, self.release_times = delay, defaultdict(float)
        self.loop = asyncio.new_event_loop()
        for index in range(1, server_count + 1):
            handler = functools.partial(self.forward_connection, index)
            self.loop.run_until_complete(asyncio.start_server(handler, f"127.0.3.{index}", 8081))
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def stall_server(self, server: Server, duration: float) -> None:
        """Deliver nothing on the connections to `server` for `duration` seconds. No byte is lost."""
        self.release_times[server.index] = time.monotonic() + duration

    async def forward_bytes(self, index: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def deliver_chunks() -> None:
            while (item := await queue.get())[1]:
                while (wait := max(item[0], self.release_times[index]) - time.monotonic()) > 0:
                    await asyncio.sleep(wait)
                writer.write(item[1])
            writer.close()

        delivery = asyncio.create_task(deliver_chunks())
        with contextlib.suppress(OSError):
            while chunk := await reader.read(1 << 16):
                queue.put_nowait((time.monotonic() + self.delay, chunk))
        queue.put_nowait((0, b""))
        await delivery

    async def forward_connection(self, index: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            server_reader, server_writer = await asyncio.open_connection(f"127.0.1.{index}", 8081)
        except OSError:
            return writer.close()
        await asyncio.gather(
            self.forward_bytes(index, reader, server_writer), self.forward_bytes(index, server_reader, writer)
        )
