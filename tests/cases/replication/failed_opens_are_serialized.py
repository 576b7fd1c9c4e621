"""Requests for a tenant that cannot be opened fail one after another, so their wait has no bound.

Trigger (default): 8 concurrent reads of a tenant that no server has open, while the store does not answer
for that tenant's keys. Expected (docs/bucket.md): a tenant's requests that get no reply fail after 10 s; the
script allows 35 s, for the three reads of docs/guarantees.md. `--control` sends one read.

Trigger (`--deleted`): no fault. Clients send 100 reads a second for 8 s to a tenant that was deleted.
Expected: each gets 404 TENANT_NOT_FOUND in a few store round trips; the script allows 5 s.
`--control` sends 5 reads a second.
"""

import asyncio
import sys
import time

from harness import BugFound, Case, run_case
from support.history_client import HttpClient, HttpStream

CASES = [
    Case(bug=60),
    Case(bug=60, flags="--deleted"),
]


async def time_reads(host, tenant, count, interval):
    """Return the duration and the error code of each read."""
    http = HttpClient()

    async def time_read(index):
        await asyncio.sleep(index * interval)
        start = time.monotonic()
        [result] = await HttpStream(http, lambda: host, tenant).run_statements(["SELECT 1"], close=True)
        return round(time.monotonic() - start, 1), getattr(result, "code", "ok")

    return await asyncio.gather(*map(time_read, range(count)))


def check_opens(cluster, is_control):
    cluster.start_store("--no-fsync")
    server, *_ = cluster.start_servers(3, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/acme")
    if "--deleted" in sys.argv:
        cluster.execute_sql("acme", "CREATE TABLE notes (body)")
        cluster.call_admin("DELETE", "tenants/acme")
        rate, limit = 5 if is_control else 100, 5
        results = asyncio.run(time_reads(server.host, "acme", 8 * rate, 1 / rate))
    else:
        cluster.set_store_faults({"kind": "stall", "key_contains": "/acme/"})
        limit = 35
        results = asyncio.run(time_reads(server.host, "acme", 1 if is_control else 8, 0))
    samples = sorted(results)[:: max(len(results) // 8, 1)]
    if max(results)[0] > limit:
        raise BugFound(f"expected every response within {limit} s, but the slowest was {max(results)}: {samples}")
    return f"the slowest response was {max(results)}"


run_case(check_opens)
