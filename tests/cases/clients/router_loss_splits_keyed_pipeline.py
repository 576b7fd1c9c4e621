"""The loss of a server that only forwards a keyed pipeline leaves that pipeline partly applied, although its repetition waits.

The pipeline has an INSERT, a statement of several seconds and another INSERT, each a transaction. Its router is killed, and
the client repeats it at once under its `Idempotency-Key` through the standby. Another client then reads once. With
`--haproxy`, HAProxy adds the key and repeats the request, and with `--previous-proxy` the proxy of 0059abb1 does.
`--control` omits the read.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, Server, run_case, send_request, wait_until
from support.http import Response, build_pipeline, send_http
from support.sql import generate_series, list_outcomes, try_sql
from support.tenant import start_group

CASES = [
    Case(bug=517),
    Case(bug=517, flags="--haproxy"),
    Case(bug=517, flags="--previous-proxy"),
]
RESOURCES = Resources(cores=1)
SLOW_STATEMENT = f"CREATE TABLE totals AS {generate_series(25_000_000)} SELECT count(*) FROM series"
PIPELINE = build_pipeline("INSERT INTO t VALUES (1, 'first')", SLOW_STATEMENT, "INSERT INTO t VALUES (2, 'last')")
GATEWAY_URL = "http://127.0.0.1:8000"


def start_haproxy(cluster: Cluster, router: Server, standby: Server) -> None:
    """The rules for pipelines are those of deploy/haproxy.cfg. `balance first` sends the first copy to `router`."""
    (path := cluster.directory / "haproxy.cfg").write_text(f"""
defaults
    mode http
    balance first
    timeout connect 1s
    timeout client 600s
    timeout server 70s
    retries 3
    option redispatch 1
listen requests
    bind {GATEWAY_URL.removeprefix("http://")}
    http-request set-header Idempotency-Key %[uuid] if METH_POST
    http-request replace-path (.*)/v[23]/pipeline$ \\1/v3/keyed/pipeline
    option http-buffer-request
    retry-on conn-failure empty-response
    server router {router.host}:8080 maxconn 10
    server standby {standby.host}:8080 maxconn 10
""")
    cluster.start_process("haproxy", ["/usr/sbin/haproxy", "-db", "-f", path])
    wait_until(lambda: send_request("GET", f"{GATEWAY_URL}/health")[0] == 200, "HAProxy")


def start_previous_proxy(cluster: Cluster, router: Server, standby: Server) -> None:
    """The proxy reaches the servers only through a TCP load balancer, which prefers `router`."""
    (path := cluster.directory / "haproxy.cfg").write_text(f"""
listen requests
    mode tcp
    bind 127.0.0.1:8001
    balance first
    timeout connect 1s
    timeout client 600s
    timeout server 600s
    option redispatch 1
    server router {router.host}:8080 maxconn 100
    server standby {standby.host}:8080 maxconn 100
""")
    cluster.start_process("haproxy", ["/usr/sbin/haproxy", "-db", "-f", path])
    flags = ["--listen", GATEWAY_URL.removeprefix("http://"), "--url", "http://127.0.0.1:8001", "--seeds-only"]
    cluster.start_process("proxy", [os.environ["PAGEFILL_PREVIOUS_BINARY"], "proxy", *flags, "--worker-threads", 2])
    wait_until(lambda: send_request("GET", "http://127.0.0.1:8001/health")[0] == 200, "HAProxy")
    wait_until(lambda: send_request("GET", f"{GATEWAY_URL}/health")[0] == 200, "the proxy")


def check_pipeline(cluster: Cluster, is_control: bool) -> str:
    owner, standby, router = start_group(cluster)

    def send_pipeline() -> Response:
        if "--haproxy" in sys.argv or "--previous-proxy" in sys.argv:
            return send_http("POST", f"{GATEWAY_URL}/t/app/v3/pipeline", PIPELINE)
        for server in (router, standby):
            response = send_http("POST", f"{server.url}/t/app/v3/pipeline", PIPELINE, headers={"Idempotency-Key": "a"})
            if response.status > 0:
                break
        return response

    if "--haproxy" in sys.argv:
        start_haproxy(cluster, router, standby)
    elif "--previous-proxy" in sys.argv:
        start_previous_proxy(cluster, router, standby)
    request = ThreadPoolExecutor().submit(send_pipeline)
    wait_until(lambda: cluster.call_admin("GET", "tenants/app", via=owner)["schema_change"], "the slow statement")
    router.stop_process()
    time.sleep(0.3)
    if not is_control:
        try_sql(cluster, "app", "SELECT count(*) FROM t", via=owner)
    response = request.result()
    rows = wait_until(lambda: [cluster.execute_sql("app", "SELECT value FROM t", via=owner)], "a read")[0]
    assert response.status == 200, response
    results = response.decode_json()["results"]
    if len(rows) == 1:
        raise BugFound(
            f"expected the whole pipeline or none of it, got the rows {rows} and the results {list_outcomes(results)}: "
            f"{results[1]['error']['message']}"
        )
    return f"the rows are {rows}, and the results {list_outcomes(results)}"


run_case(check_pipeline)
