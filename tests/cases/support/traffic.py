"""Open-loop traffic over many tenants, on servers that are pinned to cores."""

import asyncio
import collections
import functools
import gc
import hashlib
import json
import os
import random
import re
import sqlite3
import sys
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import Cluster, Server, decode_value, send_request, wait_until
from support.cluster import wait_for_members
from support.processes import get_cpu_seconds

ALL_CPUS = sorted(os.sched_getaffinity(0))

HISTORY_LENGTH = 6


def get_typed_option(name: str, default: Any) -> Any:
    """Return the value of `--NAME=VALUE`, converted to the type of `default`."""
    values = [argument.split("=", 1)[1] for argument in sys.argv if argument.startswith(f"--{name}=")]
    return type(default)(values[-1]) if values else default


def run_parallel(function: Callable[[Any], Any], items: Iterable[Any], thread_count: int = 32) -> list[Any]:
    with ThreadPoolExecutor(thread_count) as pool:
        return list(pool.map(function, items))


def start_pinned_server(
    cluster: Cluster, node_id: str, cpus: Iterable[int], *flags: Any, rack: str | None = None, rebalances: bool = False
) -> Server:
    os.sched_setaffinity(0, cpus)
    try:
        flags = (
            "--wal-size",
            "8MiB",
            "--log-format",
            "json",
            *flags,
            *([] if rebalances else ["--rebalance-interval", "0s"]),
        )
        return cluster.start_server(node_id, *flags, rack=rack, wait=False)
    finally:
        os.sched_setaffinity(0, ALL_CPUS)


def wait_for_servers(cluster: Cluster, servers: list[Server]) -> None:
    for server in servers:
        wait_until(lambda: send_request("GET", f"{server.url}/health")[0] == 200, server.node_id)
    wait_for_members(cluster, servers)


def set_process_affinity(process_id: int, cpus: Iterable[int]) -> None:
    """Pin every thread. The second pass finds the threads that began during the first."""
    for _ in range(2):
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            try:
                os.sched_setaffinity(int(thread_id), cpus)
            except ProcessLookupError:
                pass


def read_cpu_seconds(servers: Iterable[Server]) -> float:
    return sum(map(get_cpu_seconds, servers))


def read_steal_ticks() -> tuple[int, int]:
    """Return the machine's stolen and total CPU time."""
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return ticks[7], sum(ticks)


def read_metrics(servers: Iterable[Server]) -> collections.Counter[str]:
    """Return the sum over `servers` of each series, without the prefix `pagefill_`."""
    totals: collections.Counter[str] = collections.Counter()
    for text in run_parallel(lambda server: send_request("GET", f"{server.url}/metrics")[1], servers):
        for name, value in re.findall(r"^pagefill_(\S+) (\S+)$", text, re.MULTILINE):
            totals[name] += float(value)
    return totals


def sum_series(metrics: collections.Counter[str], *substrings: str) -> float:
    return sum(value for name, value in metrics.items() if all(substring in name for substring in substrings))


def read_log_events(servers: Iterable[Server], message: str) -> list[dict[str, Any]]:
    events = []
    for server in servers:
        for line in server.log_path.read_text(errors="replace").splitlines():
            if f'"message":"{message}' in line and line.endswith("}"):
                events.append(json.loads(line) | {"node_id": server.node_id})
    return events


def list_statuses(cluster: Cluster, via: Server | None = None) -> dict[str, dict[str, Any]]:
    response = cluster.call_admin("GET", "tenants", via=via)
    return {status["name"]: status for status in (response["tenants"] if isinstance(response, dict) else response)}


@functools.cache
def format_slug(issue_id: int) -> str:
    return hashlib.md5(str(issue_id).encode()).hexdigest()


def import_template(cluster: Cluster, issue_count: int) -> None:
    """Import the tenant `template`, an issue tracker of about 1 kB for each issue. An author has 20 issues."""
    path, generator = cluster.directory / "template.sqlite", random.Random(1)
    connection = sqlite3.connect(path)
    connection.executescript("""
        PRAGMA journal_mode = OFF;
        CREATE TABLE issues (id INTEGER PRIMARY KEY, slug TEXT, author_id, version, body);
        CREATE TABLE audit (id INTEGER PRIMARY KEY, issue_id);""")
    rows = (
        (index, format_slug(index), index % (issue_count // 20), generator.randbytes(400).hex())
        for index in range(issue_count)
    )
    connection.executemany("INSERT INTO issues VALUES (?, ?, ?, 0, ?)", rows)
    connection.commit()
    connection.executescript(
        "CREATE UNIQUE INDEX by_slug ON issues (slug); CREATE INDEX by_author ON issues (author_id)"
    )
    connection.close()
    cluster.run_cli("import", "template", path, *cluster.store_flags)
    path.unlink()


def create_request(kind: str, issue_id: int, issue_count: int) -> tuple[list[str], list[tuple[Any, ...]]]:
    """Return the statements of a request, and the expected rows of the last one."""
    if kind == "read":
        return [f"SELECT id, length(body) FROM issues WHERE slug = '{format_slug(issue_id)}'"], [(issue_id, 800)]
    if kind == "list":
        author_id = issue_id % (issue_count // 20)
        issue_ids = list(range(author_id, issue_count, issue_count // 20))[::-1]
        sql = f"SELECT id, slug FROM issues WHERE author_id = {author_id} ORDER BY id DESC LIMIT 20"
        return [sql], [(index, format_slug(index)) for index in issue_ids]
    update = f"UPDATE issues SET version = version + 1 WHERE slug = '{format_slug(issue_id)}'"
    return ["BEGIN IMMEDIATE", update, f"INSERT INTO audit (issue_id) VALUES ({issue_id})", "COMMIT"], []


def list_history(tenant: str, issue_count: int) -> list[int]:
    generator = random.Random(tenant)
    return [generator.randrange(issue_count) for _ in range(HISTORY_LENGTH)]


def create_forks(cluster: Cluster, tenant_count: int, issue_count: int) -> dict[str, dict[str, Any]]:
    """Fork `template`, pause each fill and load each history. Return the statuses once all standbys are loaded."""
    servers = list(cluster.servers.values())

    def prepare_tenant(tenant: str) -> None:
        server = random.choice(servers)
        cluster.call_admin("PUT", f"tenants/{tenant}", {"seed": {"tenant": "template"}}, via=server)
        wait_until(lambda: [cluster.call_admin("POST", f"tenants/{tenant}/fill/pause", via=server)], "the pause")
        history = list_history(tenant, issue_count)
        reads = [create_request(kind, index, issue_count)[0][0] for index in history for kind in ("read", "list")]
        wait_until(lambda: cluster.execute_sql(tenant, *reads, "SELECT count(*) FROM audit", via=server), "the history")

    tenants = [f"t{index:04}" for index in range(tenant_count)]
    run_parallel(prepare_tenant, tenants, 48)
    return wait_for_groups(cluster, tenants)


def wait_for_groups(cluster: Cluster, tenants: list[str], timeout: float = 180) -> dict[str, dict[str, Any]]:
    def get_statuses() -> dict[str, dict[str, Any]] | None:
        time.sleep(0.5)
        statuses = list_statuses(cluster)
        is_ready = all(statuses[tenant].get("standby") and statuses[tenant].get("witness") for tenant in tenants)
        return {tenant: statuses[tenant] for tenant in tenants} if is_ready else None

    return wait_until(get_statuses, "the standbys", timeout)


@dataclass
class Result:
    start_time: float
    seconds: float
    tenant: str
    kind: str
    code: str
    """`ok`, `wrong`, `timeout` (also a server's error at the deadline), or an error code."""


class Traffic:
    """Sends `rate` requests a second, each once, to the first running server of its tenant's route.

    A tenant repeats the keys of its history, whose pages its owner has. One in `cold_tenants` draws new keys.
    """

    def __init__(self, cluster: Cluster, statuses: dict[str, dict[str, Any]], issue_count: int, rate: float,
                 timeout: float = 5, weights: tuple[int, int, int] = (40, 40, 20)):  # fmt: skip
        self.cluster, self.issue_count, self.rate, self.timeout = cluster, issue_count, rate, timeout
        self.weights, self.tenants = weights, list(statuses)
        roles = ("owner", "standby", "witness")
        self.routes = {tenant: ("none", [status[role] for role in roles]) for tenant, status in statuses.items()}
        self.histories = {tenant: list_history(tenant, issue_count) for tenant in statuses}
        self.node_ids = {server.url: name for name, server in cluster.servers.items()}
        self.cold_tenants: set[str] = set()
        self.lost_node_ids: set[str] = set()
        self.results: list[Result] = []
        self.messages: dict[str, str] = {}
        self.idle_connections = collections.defaultdict(list)
        self.is_stopped, self.max_send_delay = False, 0.0
        self.initial_steal_ticks = read_steal_ticks()
        gc.disable()
        self.thread = threading.Thread(target=lambda: asyncio.run(self.send_requests()), daemon=True)
        self.thread.start()

    def stop_traffic(self) -> None:
        self.is_stopped = True
        self.thread.join()
        stolen_ticks, total_ticks = (end - start for start, end in zip(self.initial_steal_ticks, read_steal_ticks()))
        if stolen_ticks > 0.15 * total_ticks:
            raise RuntimeError(f"a hypervisor took {stolen_ticks / total_ticks:.0%} of the CPU time; the limit is 15%")
        if self.max_send_delay > 1:
            raise RuntimeError(f"the load generator lacked CPU: it sent a request {self.max_send_delay:.1f} s late")

    async def send_requests(self) -> None:
        tasks, next_time = set(), time.monotonic()
        while not self.is_stopped:
            await asyncio.sleep(0.002)
            while next_time < time.monotonic():
                task = asyncio.create_task(self.record_request(random.choice(self.tenants), next_time))
                tasks.add(task)
                task.add_done_callback(tasks.discard)
                next_time += random.expovariate(self.rate)
        await asyncio.gather(*tasks)

    async def record_request(self, tenant: str, start_time: float) -> None:
        self.max_send_delay = max(self.max_send_delay, time.monotonic() - start_time)
        kind = random.choices(("read", "list", "write"), self.weights)[0]
        is_cold = tenant in self.cold_tenants
        issue_id = random.randrange(self.issue_count) if is_cold else random.choice(self.histories[tenant])
        statements, expected_rows = create_request(kind, issue_id, self.issue_count)
        try:
            async with asyncio.timeout(self.timeout + 0.5):
                response = await self.send_pipeline(tenant, statements)
            errors = [result["error"] for result in response.get("results", []) if "error" in result]
            error = errors[0] if errors else None if "results" in response else response
            if error:
                code, message = "timeout" if "deadline" in error["message"] else error["code"], error["message"]
            else:
                rows = [tuple(map(decode_value, row)) for row in response["results"][-2]["response"]["result"]["rows"]]
                code, message = "ok" if rows == expected_rows else "wrong", f"{statements}: {rows}"
        except TimeoutError:
            code, message = "timeout", "no response"
        except (OSError, EOFError) as error:
            code, message = "TRANSPORT", repr(error)
        self.messages[code] = message
        self.results.append(Result(start_time, time.monotonic() - start_time, tenant, kind, code))

    async def send_pipeline(self, tenant: str, statements: list[str]) -> dict[str, Any]:
        tag, node_ids = self.routes[tenant]
        node_id = next(name for name in [*node_ids, *self.cluster.servers] if name not in self.lost_node_ids)
        idle = self.idle_connections[node_id]
        reader, writer = idle.pop() if idle else await asyncio.open_connection(self.cluster.servers[node_id].host, 8080)
        requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
        body = json.dumps({"requests": [*requests, {"type": "close"}]})
        try:
            writer.write(
                f"POST /t/{tenant}/v3/pipeline HTTP/1.1\r\nHost: x\r\nX-Pagefill-Route: {tag}\r\n"
                f"Pagefill-Timeout-Ms: {int(self.timeout * 1000)}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
            )
            head = (await reader.readuntil(b"\r\n\r\n")).decode()
            response = json.loads(await reader.readexactly(int(re.search(r"content-length: (\d+)", head)[1])))
        except BaseException:
            writer.close()
            raise
        idle.append((reader, writer)) if len(idle) < 512 else writer.close()
        if route := re.search(r"x-pagefill-route: (\S+) ([^\r]+)", head):
            self.routes[tenant] = (route[1], [self.node_ids[url] for url in re.findall(r"http://[^/ ]+", route[2])])
        return response

    def select_results(self, start_time: float, end_time: float, tenants: Iterable[str] | None = None) -> list[Result]:
        names = set(self.tenants if tenants is None else tenants)
        return [
            result for result in self.results if start_time <= result.start_time < end_time and result.tenant in names
        ]

    def find_wrong_answer(self) -> str | None:
        """Call after `stop_traffic`. Each tenant must have its acknowledged writes, and no refused one."""
        if "wrong" in self.messages:
            return self.messages["wrong"]
        counts = collections.Counter((result.tenant, result.code) for result in self.results if result.kind == "write")
        server = next(server for name, server in self.cluster.servers.items() if name not in self.lost_node_ids)

        def check_tenant(tenant: str) -> str | None:
            read_rows = lambda: self.cluster.execute_sql(tenant, "SELECT count(*) FROM audit", via=server)
            [(row_count,)] = wait_until(read_rows, f"a read of {tenant}")
            unknown_count = sum(counts[tenant, code] for code in ("timeout", "TRANSPORT", "OUTCOME_UNKNOWN"))
            if counts[tenant, "ok"] <= row_count <= counts[tenant, "ok"] + unknown_count:
                return None
            return f"{tenant} has {row_count} writes; {counts[tenant, 'ok']} succeeded and {unknown_count} are unknown"

        return next(filter(None, run_parallel(check_tenant, self.tenants, 16)), None)


def get_percentile(values: Iterable[float], percent: float) -> float:
    ordered = sorted(values) or [0]
    return ordered[min(int(len(ordered) * percent / 100), len(ordered) - 1)]


def describe_results(results: list[Result]) -> str:
    parts = []
    for code, count in collections.Counter(result.code for result in results).most_common():
        latencies = [result.seconds * 1000 for result in results if result.code == code]
        parts.append(f"{code} {count} ({get_percentile(latencies, 50):.0f}/{get_percentile(latencies, 99):.0f} ms)")
    return ", ".join(parts)


STALL_PROGRAM = """
import os, random, signal, sys, time
process_id, stall_seconds, share = int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3])
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
try:
    for _ in range(1_000_000):
        time.sleep(random.expovariate(share / (1 - share) / stall_seconds))
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(min(random.expovariate(1 / stall_seconds), 5 * stall_seconds))
        os.kill(process_id, signal.SIGCONT)
finally:
    os.kill(process_id, signal.SIGCONT)
"""


def start_stalls(cluster: Cluster, server: Server, stall_seconds: float, share: float) -> Any:
    """Take `share` of the time from `server`, as a hypervisor does. Stalls are exponential, up to five times their mean."""
    return cluster.start_process(
        "stalls", [sys.executable, "-c", STALL_PROGRAM, server.process.pid, stall_seconds, share]
    )
