"""After a short partition, a former owner's log probes never reach the end of a busy tenant's log.

Trigger: a `bucket` tenant takes 60 writes a second through one server, and 60 reads a second through its owner.
The owner loses its peers and the store for 6 s.
Expected (docs/guarantees.md, promise 4; docs/bucket.md): once the fault has ended, every waiting read is
answered or fails, and the store's request rate returns to its earlier level. `--control` injects no fault.
"""

import asyncio
import subprocess
import time

from harness import FIRST_GROUP_ID, BugFound, Case, Resources, run_case
from support.history_client import HttpClient, HttpStream

CASES = [Case(bug=59)]

RESOURCES = Resources(seconds=80)

REQUESTS_PER_SECOND, FAULT_START, FAULT_SECONDS, LOAD_SECONDS = 60, 3, 6, 70


def start_fault(cluster, owner):
    cluster.isolate_servers(owner)
    rule = f"add rule ip partition output meta skgid {FIRST_GROUP_ID + owner.index} tcp dport 9000 drop"
    subprocess.run(["nft", rule], check=True)


async def run_load(cluster, owner, writer, is_control):
    http, started_at = HttpClient(), time.monotonic()

    async def sleep_until(offset):
        await asyncio.sleep(started_at + offset - time.monotonic())

    async def send_statement(offset, server, sql):
        await sleep_until(offset)
        await HttpStream(http, lambda: server.host, "acme").run_statements([sql], close=True)

    async def measure_get_rate(offset):
        counts = []
        for sample_offset in (offset - 3, offset):
            await sleep_until(sample_offset)
            counts.append((await http.send_request("127.0.0.1", "GET", "/_stats", port=9000))["get_count"])
        return (counts[1] - counts[0]) // 3

    offsets = [index / REQUESTS_PER_SECOND for index in range(REQUESTS_PER_SECOND * LOAD_SECONDS)]
    writes = [
        asyncio.create_task(send_statement(offset, writer, "UPDATE counter SET value = value + 1"))
        for offset in offsets
    ]
    reads = [asyncio.create_task(send_statement(offset, owner, "SELECT count(*) FROM notes")) for offset in offsets]
    rate_before = await measure_get_rate(FAULT_START)
    if not is_control:
        start_fault(cluster, owner)
    await sleep_until(FAULT_START + FAULT_SECONDS)
    cluster.heal_links()
    rate_after = await measure_get_rate(LOAD_SECONDS - 1)
    waiting_count = sum(not read.done() for offset, read in zip(offsets, reads) if offset < LOAD_SECONDS - 45)
    for task in reads + writes:
        task.cancel()
    return waiting_count, rate_before, rate_after


def check_recovery(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE counter AS SELECT 0 AS value", "CREATE TABLE notes (body)")
    group = cluster.wait_for_group("acme")
    [writer] = [server for server in servers if server not in group]
    waiting_count, rate_before, rate_after = asyncio.run(run_load(cluster, group[0], writer, is_control))
    summary = (
        f"60 s after the fault, {waiting_count} reads of over 45 s are unanswered, "
        f"and the store gets {rate_after} GETs a second ({rate_before} before the fault)"
    )
    if waiting_count or rate_after > 1000:
        raise BugFound(f"expected no unanswered read and the earlier request rate, but {summary}")
    return summary


run_case(check_recovery)
