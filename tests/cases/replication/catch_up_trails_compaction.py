"""`restore` of a tiny tenant with one writer still does not end if its store requests are slow.

By default each store request of `restore` takes 5.2 s more. `--copy` runs `copy` with 1.3 s more. With `--link`,
`restore` has a link of 1 MB/s and no added delay, and the writer replaces one row of 600 kB.
The servers have no fault. `--control` stops the writer before the command starts.
"""

import asyncio
import os
import subprocess
import sys
import threading
import time

from harness import BINARY, STORE_URL, BugFound, Case, Resources, run_case

CASES = [Case(bug=251)]

RESOURCES = Resources(seconds=60)

TIMEOUT_S = int(os.environ.get("TIMEOUT_S", "180"))
LINK_BYTES_PER_S = 1e6


async def serve_proxy():
    link_free_at = 0.0

    async def copy_bytes(reader, writer, is_response):
        nonlocal link_free_at
        try:
            while data := await reader.read(8192):
                if is_response:
                    link_free_at = max(link_free_at, time.monotonic()) + len(data) / LINK_BYTES_PER_S
                    await asyncio.sleep(link_free_at - time.monotonic())
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()

    async def handle_connection(reader, writer):
        store_reader, store_writer = await asyncio.open_connection("127.0.0.1", 9000)
        await asyncio.gather(copy_bytes(reader, store_writer, False), copy_bytes(store_reader, writer, True))

    await (await asyncio.start_server(handle_connection, "127.0.0.1", 9001, backlog=2048)).serve_forever()


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync", "--access-log", cluster.directory / "access.log")
    cluster.start_servers(3, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE document AS SELECT 1 AS body")
    owner, stopped, has_slow_link = cluster.wait_for_group("app")[0], threading.Event(), "--link" in sys.argv

    def send_writes():
        row_bytes = 600_000 if has_slow_link else 10
        while not stopped.wait(0.03):
            cluster.execute_sql("app", f"UPDATE document SET body = randomblob({row_bytes})", via=owner)

    threading.Thread(target=send_writes, daemon=True).start()
    arguments, delay_ms = ["restore", "app", cluster.directory / "app.db"], 5200
    if "--copy" in sys.argv:
        arguments, delay_ms = ["copy", "--to", "s3://recovery", "--to-endpoint", STORE_URL], 1300
    if has_slow_link:
        threading.Thread(target=asyncio.run, args=[serve_proxy()], daemon=True).start()
        cluster.store_flags[-1] = "http://127.0.0.1:9001"
    else:
        cluster.set_store_faults({"kind": "slow", "delay_ms": delay_ms, "client": "cli"})
    time.sleep(4)
    if is_control:
        stopped.set()
    start, process = time.monotonic(), cluster.start_process("cli", [BINARY, *arguments, *cluster.store_flags])
    try:
        status = process.wait(TIMEOUT_S)
    except subprocess.TimeoutExpired as error:
        stopped.set()
        status = process.wait(120)
        raise BugFound(
            f"expected {arguments[0]} to end within {TIMEOUT_S} s; it exited with {status} only "
            f"{time.monotonic() - start - TIMEOUT_S:.0f} s after the writer had stopped"
        ) from error
    duration_s = time.monotonic() - start
    stopped.set()
    time.sleep(1)
    output = (cluster.directory / "cli.log").read_text()[-300:]
    if status != 0:
        raise BugFound(f"expected status 0, got {status} after {duration_s:.0f} s: {output}")
    return f"it took {duration_s:.1f} s: {output}"


run_case(run_scenario)
