"""`key reload` succeeds without a server whose record fails its checksum in one listing.

A proxy in front of the store inverts one bit of the node id in the record of `s2` during the last `key reload` of
a rotation. Expected: status 1, or `s2` refuses the old admin token. `--control` flips no bit.
"""

import asyncio
import re
import threading
import time

from harness import STORE_URL, BugFound, Case, Cluster, run_case, send_request

CASES = [Case(bug=241)]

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


def check_reload(cluster: Cluster, is_control: bool) -> str:
    key_path = cluster.enable_authentication()
    cluster.start_store("--no-fsync", "--first-byte-ms", "2-5")
    threading.Thread(target=asyncio.run, args=[serve_proxy()], daemon=True).start()
    cluster.store_flags[-1] = f"http://127.0.0.1:{PROXY_PORT}"
    servers = cluster.start_servers(3, "--worker-threads", "2")
    listing = send_request("GET", f"{STORE_URL}/pagefill?list-type=2&prefix=nodes/")[1]
    [encoded] = re.findall(rb"<Key>nodes/[0-9a-f]+/s2,2,(.*?)</Key>", listing.encode())
    reload_arguments = ["key", "reload", "--url", servers[0].url, *cluster.auth_flags]
    cluster.run_cli("key", "add", key_path)
    cluster.run_cli(*reload_arguments)
    cluster.run_cli("key", "retire", key_path)
    if not is_control:
        replacements[encoded] = encoded[:3] + bytes([encoded[3] ^ 1]) + encoded[4:]
    result = cluster.run_cli(*reload_arguments, check=False)
    replacements.clear()
    start, accepted_s, url = time.monotonic(), 0, f"{servers[1].url}/admin/v1/nodes"
    while accepted_s < 90 and send_request("GET", url, token=cluster.admin_token)[0] == 200:
        accepted_s = time.monotonic() - start
        time.sleep(1)
    if result.returncode == 0 and accepted_s:
        raise BugFound(
            f"expected 401 after `key reload`; s2 accepted the old token for {accepted_s:.0f} s: {result.stdout}"
        )
    return f"status {result.returncode}: {result.stdout}"


run_case(check_reload)
