"""One stalled request in a listing of many empty pages must not time it out.

A proxy returns EMPTY_PAGE_COUNT empty truncated pages before each listing, as a versioned bucket does
for delete markers. It never answers one request for a late page. `--control` answers it.
"""

import http.client
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlencode, urlsplit

from harness import BugFound, Case, run_case

CASES = [Case(bug=252)]

EMPTY_PAGE_COUNT, FAILED_PAGE_INDEX, PAGE_LATENCY = 250, 230, 0.05


def run_scenario(cluster, is_control):
    failed_paths, page_indexes = [], []

    class Proxy(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def send_body(self, status, body, headers=()):
            self.send_response(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "date", "connection"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            url = urlsplit(self.path)
            query = dict(parse_qsl(url.query))
            if "list-type" in query:
                index = int(query.pop("continuation-token", 0))
                page_indexes.append(index)
                if index == FAILED_PAGE_INDEX and not is_control and not failed_paths:
                    failed_paths.append(self.path)
                    return time.sleep(120)
                if index < EMPTY_PAGE_COUNT:
                    time.sleep(PAGE_LATENCY)
                    token = f"<NextContinuationToken>{index + 1}</NextContinuationToken>"
                    document = f"<ListBucketResult><IsTruncated>true</IsTruncated>{token}</ListBucketResult>"
                    return self.send_body(200, document.encode())
            connection = http.client.HTTPConnection("127.0.0.1:9000")
            connection.request("GET", url.path + ("?" + urlencode(query)) * bool(query), headers=dict(self.headers))
            response = connection.getresponse()
            self.send_body(response.status, response.read(), response.getheaders())

    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t AS SELECT 1")
    ThreadingHTTPServer.request_queue_size = 256
    proxy = ThreadingHTTPServer(("127.0.0.1", 9001), Proxy)
    proxy.handle_error = lambda *_: None
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    flags = ["--store", "s3://pagefill", "--store-endpoint", "http://127.0.0.1:9001"]
    started_at = time.monotonic()
    result = cluster.run_cli("restore", *flags, "app", cluster.directory / "app.db", check=False)
    summary = f"{time.monotonic() - started_at:.0f} s, {len(page_indexes)} pages, {page_indexes.count(0)} attempts"
    if result.returncode != 0:
        raise BugFound(f"expected restore to succeed after one stalled request, got {result.stderr} ({summary})")
    return summary


run_case(run_scenario)
