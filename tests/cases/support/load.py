"""Closed-loop and open-loop HTTP load."""

import asyncio
import collections
import json
import multiprocessing
import random
import threading
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

from harness import Cluster, Server


async def run_connection(
    server: Server, tenant: str, create_sql: Callable[[], str], deadline: float, pause: float, results: Counter[str]
) -> None:
    reader, writer = await asyncio.open_connection(server.host, 8080, limit=1 << 22)
    while time.monotonic() < deadline:
        requests = [{"type": "execute", "stmt": {"sql": create_sql()}}, {"type": "close"}]
        body = json.dumps({"requests": requests}).encode()
        head = f"POST /t/{tenant}/v3/pipeline HTTP/1.1\r\nHost: {server.host}\r\nContent-Length: {len(body)}\r\n\r\n"
        writer.write(head.encode() + body)
        response_head = (await reader.readuntil(b"\r\n\r\n")).lower()
        response = await reader.readexactly(int(response_head.split(b"content-length: ")[1].split(b"\r")[0]))
        if not response_head.startswith(b"http/1.1 200"):
            error = json.loads(response)
            results[f"{error['code']}: {error['message'][:110]}"] += 1
        elif b'"type":"error"' in response:
            results[json.loads(response)["results"][0]["error"]["code"]] += 1
        else:
            results["success"] += 1
        if pause:
            await asyncio.sleep(pause)


def start_load(
    server: Server, tenant: str, create_sql: Callable[[], str], connection_count: int, seconds: float, pause: float = 0
) -> Callable[[], Counter[str]]:
    """Start the load, and return a function that waits for its end and counts the results by error."""
    receiver, sender = multiprocessing.Pipe(duplex=False)

    async def run_connections() -> None:
        results: Counter[str] = Counter()
        arguments: Any = (server, tenant, create_sql, time.monotonic() + seconds, pause, results)
        await asyncio.gather(*(run_connection(*arguments) for _ in range(connection_count)))
        sender.send(results)

    context = multiprocessing.get_context("fork")
    context.Process(target=lambda: asyncio.run(run_connections()), daemon=True).start()
    sender.close()
    return receiver.recv


class Load:
    """Sends `rate` requests a second to random running servers, until `stop` is called."""

    def __init__(self, cluster: Cluster, tenants: list[str], rate: float, write_share: float = 0.3,
                 row_count: int = 1000, timeout: float = 30, max_in_flight: int = 3000):  # fmt: skip
        self.cluster, self.tenants, self.rate, self.write_share = cluster, tenants, rate, write_share
        self.row_count, self.timeout, self.max_in_flight = row_count, timeout, max_in_flight
        self.results: list[tuple[float, float, str, bool, str]] = []
        self.messages: dict[str, str] = {}
        self.excluded_servers: set[str] = set()
        self.idle_connections = collections.defaultdict(list)
        self.is_stopped, self.started_at = False, time.monotonic()
        threading.Thread(target=lambda: asyncio.run(self.send_requests()), daemon=True).start()

    def stop(self) -> None:
        self.is_stopped = True

    async def send_requests(self) -> None:
        tasks, next_time = set(), time.monotonic()
        while not self.is_stopped:
            await asyncio.sleep(0.005)
            hosts = [(server.host, server.process.pid) for server in list(self.cluster.servers.values())
                     if server.node_id not in self.excluded_servers and server.is_running()]  # fmt: skip
            while next_time < time.monotonic():
                next_time += 1 / self.rate
                if hosts and len(tasks) < self.max_in_flight:
                    task = asyncio.create_task(self.record_request(random.choice(hosts), random.choice(self.tenants)))
                    tasks.add(task)
                    task.add_done_callback(tasks.discard)

    async def record_request(self, host: tuple[str, int], tenant: str) -> None:
        is_write, key, started_at = (
            random.random() < self.write_share,
            random.randint(1, self.row_count),
            time.monotonic(),
        )
        sql = f"UPDATE t SET n = n + 1 WHERE id = {key}" if is_write else f"SELECT n FROM t WHERE id = {key}"
        try:
            code, message = await asyncio.wait_for(self.execute_sql(host, tenant, sql), self.timeout)
        except (TimeoutError, OSError, EOFError, ValueError) as error:
            code, message = type(error).__name__, str(error)
        self.messages[code] = f"{tenant}: {message}"
        self.results.append((time.monotonic(), time.monotonic() - started_at, tenant, is_write, code))

    async def execute_sql(self, host: tuple[str, int], tenant: str, sql: str) -> tuple[str, str]:
        idle = self.idle_connections[host]
        reader, writer = idle.pop() if idle else await asyncio.open_connection(host[0], 8080)
        try:
            body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]})
            writer.write(
                f"POST /t/{tenant}/v3/pipeline HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
            )
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            response = json.loads(await reader.readexactly(int(head.split(b"content-length:")[1].split()[0])))
        except BaseException:
            writer.close()
            raise
        idle.append((reader, writer)) if len(idle) < 16 else writer.close()
        error = response["results"][0].get("error") if "results" in response else response
        return (error["code"], error["message"]) if error else ("ok", "")

    def count_results(self, seconds: float) -> collections.Counter:
        """Count the results of the last `seconds` by code."""
        start = time.monotonic() - seconds
        return collections.Counter(result[4] for result in self.results[-200000:] if result[0] > start)

    def describe_results(self, seconds: float) -> str:
        start = time.monotonic() - seconds
        results = [result for result in self.results[-200000:] if result[0] > start]
        latencies = sorted(result[1] for result in results) or [0]
        failed_tenants = {result[2] for result in results if result[4] != "ok"}
        return (
            f"t={time.monotonic() - self.started_at:.0f} {dict(collections.Counter(result[4] for result in results))} "
            f"p50={latencies[len(latencies) // 2]:.3f} p99={latencies[len(latencies) * 99 // 100]:.2f} "
            f"failed_tenants={len(failed_tenants)}"
        )
