"""One flipped bit in a member record's address length passes the checksum of bug 241.

A proxy in front of the store inverts one bit of the key of `s2` in listings, for some seconds. The longer address
consumes one byte, so fewer than 4 remain and `parse_key` treats the record as one without a checksum.
Tenants open meanwhile, the listing becomes correct again, and `s1` is killed.

Expected: the two remaining servers take writes for every tenant. `--control` flips a bit that the checksum detects.
"""

import asyncio
import base64
import re
import signal
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import STORE_URL, BugFound, Case, Cluster, RequestError, Resources, run_case, send_request

CASES = [Case(bug=241)]

RESOURCES = Resources(cores=1)

TENANT_COUNT = 60
PROXY_PORT = 9001
replacements: dict[bytes, bytes] = {}


async def serve_proxy() -> None:
    async def copy_bytes(reader, writer, is_response):
        try:
            while data := await reader.read(1 << 20):
                for original, corrupt in list(replacements.items()) * is_response:
                    data = data.replace(original, corrupt)
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()

    async def handle_connection(reader, writer):
        store_reader, store_writer = await asyncio.open_connection("127.0.0.1", 9000)
        await asyncio.gather(copy_bytes(reader, store_writer, False), copy_bytes(store_reader, writer, True))

    await (await asyncio.start_server(handle_connection, "127.0.0.1", PROXY_PORT, backlog=2048)).serve_forever()


def find_length_flip(encoded: bytes, address: bytes) -> bytes | None:
    """Return `encoded` with one inverted bit that adds 1 to the length of `address`, if there is such a bit."""
    record = bytearray(base64.urlsafe_b64decode(encoded + b"=="))
    record[record.index(address) - 1] += 1
    corrupt = base64.urlsafe_b64encode(record).rstrip(b"=")
    bit_count = sum((first ^ second).bit_count() for first, second in zip(encoded, corrupt))
    return corrupt if bit_count == 1 and min(record[-4:]) < 128 else None


def check_failover(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--first-byte-ms", "2-5")
    threading.Thread(target=asyncio.run, args=[serve_proxy()], daemon=True).start()
    cluster.store_flags[-1] = f"http://127.0.0.1:{PROXY_PORT}"
    servers = cluster.start_servers(3, "--worker-threads", "2")
    while True:  # The base64 alignment depends on the length of the random incarnation.
        listing = send_request("GET", f"{STORE_URL}/pagefill?list-type=2&prefix=nodes/")[1]
        [encoded] = re.findall(rb"<Key>nodes/[0-9a-f]+/s2,2,(.*?)</Key>", listing.encode())
        if corrupt := find_length_flip(encoded, f"{servers[1].host}:8081".encode()):
            break
        servers[1].stop_process(signal.SIGTERM)
        cluster.start_server("s2", "--worker-threads", "2")

    def create_tenant(tenant: str) -> None:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t(value)")

    def send_writes(tenant: str) -> None:
        while not stopped.wait(0.1):
            try:
                cluster.execute_sql(tenant, "INSERT INTO t VALUES (1)")
            except RequestError as error:
                print(tenant, error)

    stopped = threading.Event()
    for index in range(8):
        create_tenant(f"busy-{index}")
        threading.Thread(target=send_writes, args=[f"busy-{index}"], daemon=True).start()
    time.sleep(3)
    replacements[encoded] = encoded[:2] + bytes([encoded[2] ^ 1]) + encoded[3:] if is_control else corrupt
    print(encoded, replacements[encoded])
    time.sleep(8)
    tenants = [f"app-{index}" for index in range(TENANT_COUNT)]
    list(ThreadPoolExecutor(4).map(create_tenant, tenants))
    replacements.clear()
    time.sleep(60 if "--long" in sys.argv else 12)
    statuses = [cluster.call_admin("GET", f"tenants/{tenant}") for tenant in tenants]
    print(Counter((status["owner"], status["standby"], status["witness"], status["epoch"]) for status in statuses))
    stopped.set()
    time.sleep(0.5)
    servers[0].stop_process()
    start = time.monotonic()

    def get_write_error(tenant: str) -> RequestError | None:
        try:
            cluster.execute_sql(tenant, "INSERT INTO t VALUES (1)")
        except RequestError as error:
            return error
        return None

    errors = list(filter(None, ThreadPoolExecutor(TENANT_COUNT).map(get_write_error, tenants)))
    duration_s = time.monotonic() - start
    if errors or duration_s > 5:
        retry_errors = list(filter(None, ThreadPoolExecutor(TENANT_COUNT).map(get_write_error, tenants)))
        raise BugFound(
            f"expected a write of every tenant within 5 s; they took {duration_s:.1f} s and {len(errors)} of "
            f"{TENANT_COUNT} failed, and {len(retry_errors)} in a second attempt: {errors[:1]}"
        )
    return f"every tenant took a write within {duration_s:.1f} s"


run_case(check_failover)
