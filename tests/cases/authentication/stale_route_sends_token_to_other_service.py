"""After a server's address passes to another service, the proxy sends it tokens and SQL, and requests fail.

Trigger: the proxy has learned a tenant's route from a seed. While it is idle, the owner, which is no seed, shuts down
gracefully. Another HTTP service, which answers 404, then gets the owner's address and port, as pods do.
The failures end only once a response is slow enough to cause a ping.

Expected (RS2, RS1): an advertised URL gets a token only "after a request without a token has shown that it belongs to
the same cluster", and the loss of a server fails no request. `--control` leaves the address unused.
"""

import signal
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.authentication import create_tenant, start_cluster
from support.proxy import start_proxy_server

CASES = [Case(bug=353)]
REQUEST_COUNT = 20
received_authorizations: list[str] = []


class OtherService(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer_not_found(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        received_authorizations.append(self.headers.get("Authorization", ""))
        self.send_response(404)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_GET = do_POST = answer_not_found

    def log_message(self, *_: object) -> None:
        pass


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster, 3)
    token = create_tenant(cluster, "acme")
    owner, _, _ = cluster.wait_for_group("acme")
    proxy = start_proxy_server(cluster, seeds=[server for server in servers if server is not owner])
    for _ in range(10):
        cluster.execute_sql("acme", "INSERT INTO t VALUES (1)", via=proxy, token=token)
    owner.stop_process(signal.SIGTERM)
    if not is_control:
        service = ThreadingHTTPServer((owner.host, 8080), OtherService)
        threading.Thread(target=service.serve_forever, daemon=True).start()
    failures: Counter[str] = Counter()
    for index in range(REQUEST_COUNT):
        time.sleep(1)
        try:
            sql = "INSERT INTO t VALUES (2)" if index % 2 else "SELECT count(*) FROM t"
            cluster.execute_sql("acme", sql, via=proxy, token=token)
        except RequestError as error:
            failures[str(error)] += 1
    assert cluster.execute_sql("acme", "SELECT count(*) >= 10 FROM t", token=token) == [(1,)]
    token_count = received_authorizations.count(f"Bearer {token}")
    if token_count or failures:
        raise BugFound(
            f"expected no token at the other service and no failure; it got the token {token_count} times, and of "
            f"{REQUEST_COUNT} requests in {REQUEST_COUNT} s these failed: {dict(failures)}"
        )
    return "every request succeeded, and no token left the cluster"


run_case(run_scenario)
