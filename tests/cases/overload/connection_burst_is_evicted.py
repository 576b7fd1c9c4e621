"""At the limit on client connections, a burst of new connections is evicted while idle ones stay open.

Trigger: 40 tenants have 8 idle keep-alive connections each, and the limit is 300. Then 60 clients connect at once,
and each sends one read at once. Expected: the idle connections are evicted, and every read is answered.
`--control` connects in turn.
"""

import asyncio
import json
from collections import Counter

from harness import BINARY, BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=478)]

TENANTS = [f"app{index}" for index in range(40)]
IDLE_COUNT_PER_TENANT, BURST_COUNT, DESCRIPTOR_LIMIT = 8, 60, 600
BODY = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": "SELECT 1"}}, {"type": "close"}]})


async def send_reads(host: str, is_control: bool) -> Counter[str]:
    writers = []

    async def send_read(tenant: str) -> str:
        try:
            reader, writer = await asyncio.open_connection(host, 8080)
            writers.append(writer)
            headers = f"Host: {host}\r\nUser-Agent: test\r\nContent-Length: {len(BODY)}"
            writer.write(f"POST /t/{tenant}/v3/pipeline HTTP/1.1\r\n{headers}\r\n\r\n{BODY}".encode())
            return (await reader.readuntil(b"\r\n\r\n"))[9:12].decode()
        except (OSError, EOFError) as error:
            return type(error).__name__

    for tenant in TENANTS * IDLE_COUNT_PER_TENANT:
        assert await send_read(tenant) == "200"
    await asyncio.sleep(3)
    reads = [send_read(TENANTS[index % len(TENANTS)]) for index in range(BURST_COUNT)]
    return Counter([await read for read in reads] if is_control else await asyncio.gather(*reads))


def check_burst(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    wrapper_path = cluster.directory / "pagefill"
    wrapper_path.write_text(f'#!/bin/sh\nulimit -n {DESCRIPTOR_LIMIT}\nexec {BINARY} "$@"\n')
    wrapper_path.chmod(0o755)
    server = cluster.start_server("s1", *SMALL_SERVER_FLAGS, binary=str(wrapper_path))
    for tenant in TENANTS:
        cluster.call_admin("PUT", f"tenants/{tenant}")
    outcomes = asyncio.run(send_reads(server.host, is_control))
    if outcomes["200"] < BURST_COUNT:
        raise BugFound(f"expected {BURST_COUNT} responses with status 200, got {dict(outcomes)}")
    return "every read was answered"


run_case(check_burst)
