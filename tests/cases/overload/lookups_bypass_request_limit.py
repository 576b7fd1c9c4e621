"""Writes that wait for a takeover are not subject to the tenant's limit of 1,024 requests in progress.

Trigger: the store stalls below a tenant's prefix, its owner and standby are killed, and 3,000 writes arrive.

Expected: at most 1,024 writes wait, and the others get `OVERLOADED`. `--control` kills no server.
`--large` sends pipelines of 100 KB, to show the servers' memory.
"""

import asyncio
import contextlib
import json
import sys
import time
from collections import Counter
from pathlib import Path

from harness import BugFound, Case, Cluster, Server, run_case

CASES = [Case(bug=260)]

WRITE_COUNT = 3000
MAX_WAITING_COUNT = 1024
SEND_SECONDS = 6
TENANT = "limited"


def read_peak_mib(server: Server) -> int:
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


async def post_pipeline(server: Server, body: bytes) -> str:
    """Return "ok", or the error code of the request."""
    reader, writer = await asyncio.open_connection(server.host, 8080)
    with contextlib.closing(writer):
        head = f"POST /t/{TENANT}/v3/pipeline HTTP/1.1\r\nHost: {server.host}\r\nContent-Length: {len(body)}\r\n\r\n"
        writer.write(head.encode() + body)
        response_head = (await reader.readuntil(b"\r\n\r\n")).lower()
        response = await reader.readexactly(int(response_head.split(b"content-length: ")[1].split(b"\r")[0]))
    return "ok" if response_head.startswith(b"http/1.1 200") else json.loads(response)["code"]


def check_admission(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", "2")
    servers = cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "64MiB", "--takeover-timeout", "2s")
    cluster.call_admin("PUT", f"tenants/{TENANT}")
    cluster.execute_sql(TENANT, "CREATE TABLE t(value)")
    time.sleep(3)
    group = cluster.wait_for_group(TENANT)
    router = next(server for server in servers if server not in group)
    requests = [{"type": "execute", "stmt": {"sql": "INSERT INTO t VALUES (1)"}}] * (
        1500 if "--large" in sys.argv else 1
    )
    body = json.dumps({"requests": [*requests, {"type": "close"}]}).encode()
    cluster.set_store_faults({"kind": "stall", "key_contains": f"{TENANT}/log/"})
    if not is_control:
        for server in group[:2]:
            server.stop_process()
    started_at, outcomes = time.monotonic(), Counter()

    async def send_write(index: int) -> None:
        await asyncio.sleep(started_at + index * SEND_SECONDS / WRITE_COUNT - time.monotonic())
        outcome = await asyncio.wait_for(post_pipeline(router, body), 60)
        outcomes[outcome] += 1

    # With a thread for each write, contention for the GIL would delay the responses by seconds.
    async def send_writes() -> tuple[int, list[int]]:
        pending = asyncio.gather(*map(send_write, range(WRITE_COUNT)))
        while outcomes.total() < WRITE_COUNT - MAX_WAITING_COUNT and not pending.done():
            await asyncio.sleep(0.05)
        # Any other outcome during the stall is the timeout of a write that has waited.
        waiting_count = WRITE_COUNT - outcomes["OVERLOADED"]
        peaks = [read_peak_mib(server) for server in [*group, router] if server.is_running()]
        cluster.set_store_faults()
        await pending
        return waiting_count, peaks

    waiting_count, peaks = asyncio.run(send_writes())
    summary = f"{waiting_count} writes in progress; {dict(outcomes)}; peak MiB {peaks}"
    if waiting_count > MAX_WAITING_COUNT:
        raise BugFound(f"expected at most {MAX_WAITING_COUNT} writes in progress, got {summary}")
    return summary


run_case(check_admission)
