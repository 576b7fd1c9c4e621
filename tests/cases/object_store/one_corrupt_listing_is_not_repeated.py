"""One corrupt listing of the servers fails a list of tenants, although the next listing is intact.

A proxy in front of the store inverts one bit of a member record's key in one listing. Each bit before the key's first
comma is tried. Expected: the listing is repeated or completed. `--control` flips no bit.
"""

import http.client
import re
import threading
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import STORE_URL, BugFound, Case, RequestError, Resources, run_case, send_request

CASES = [Case(bug=241)]

RESOURCES = Resources(cores=1)


replacements = []


class CorruptingProxy(BaseHTTPRequestHandler):
    def forward_request(self):
        connection = http.client.HTTPConnection(STORE_URL.removeprefix("http://"))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        self.send_response_only(response.status)
        for name, value in [*response.getheaders(), ("Connection", "close")]:
            self.send_header(name, value)
        self.end_headers()
        body = response.read()
        if replacements and b"<Contents><Key>" + replacements[0][0] in body:
            body = body.replace(*replacements.pop())
        self.wfile.write(body)
        connection.close()

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = forward_request


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync", "--first-byte-ms", "1-2")
    proxy = ThreadingHTTPServer(("127.0.0.1", 0), CorruptingProxy)
    proxy.socket.listen(2048)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    flags = ["--worker-threads", "2", "--wal-size", "8MiB", "--cluster-name", "one-bucket"]
    cluster.start_server("s1", *flags)
    cluster.store_flags[-1] = f"http://127.0.0.1:{proxy.server_port}"
    server = cluster.start_server("s2", *flags)
    listing = send_request("GET", f"{STORE_URL}/pagefill?list-type=2&prefix=nodes/")[1]
    [key] = re.findall(rb"<Key>([^<]*s1,[^<]*)</Key>", listing.encode())
    errors, flip_count = [], 0
    for index in range(key.index(b",") + 4):
        for bit in range(8):
            corrupt_key = bytearray(key)
            corrupt_key[index] ^= 0 if is_control else 1 << bit
            replacements[:] = [(key, bytes(corrupt_key))]
            try:
                cluster.call_admin("GET", "tenants", via=server)
            except RequestError as error:
                errors.append((index, bit, str(error)))
            flip_count += not replacements
    if errors:
        pattern = ".*(ascending keys|invalid path|invalid list|corrupt).*"
        causes = Counter(re.sub(pattern, r"\1", message) for _, _, message in errors)
        raise BugFound(f"expected no error; {len(errors)} of {flip_count} flips failed the list: {dict(causes)}")
    return f"{flip_count} flips"


run_case(run_scenario)
