"""One tenant with many busy clients fills a server's only core. Its requests queue for seconds, and none is refused.

Expected: some get `OVERLOADED` with `Retry-After`, but no request of its open transaction or of another tenant does.
With `--quota` the tenant has one client and a CPU quota. `--control` has one client and no quota, and nothing is refused.
"""

import http.client
import json
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, wait_until

CASES = [Case(bug=260), Case(bug=260, flags="--quota")]

LONG_READ = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 50000) SELECT sum(i) FROM n"
MIN_REFUSAL_COUNT = 50


def send_long_read(host: str, timeout_ms: str = "60000") -> http.client.HTTPResponse:
    body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": LONG_READ}}, {"type": "close"}]})
    connection = http.client.HTTPConnection(host, 8080, timeout=60)
    connection.request("POST", "/t/busy/v3/pipeline", body, {"Pagefill-Timeout-Ms": timeout_ms})
    response = connection.getresponse()
    response.read()
    connection.close()
    return response


def check_refusals(cluster: Cluster, is_control: bool) -> str:
    has_quota = "--quota" in sys.argv and not is_control
    cluster.start_store()
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    server = cluster.start_server("a")
    os.sched_setaffinity(0, cores)
    for tenant in ["busy", "neighbour"]:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t (value)")
    if (status := send_long_read(server.host, "2s").status) != 400:
        raise BugFound(f"expected status 400 for a timeout with a unit, got {status}")
    set_quota = ["quota", "busy", "--cpu", "10m", "--url", server.url]
    if has_quota:
        # A new cluster first has to raise its write version.
        wait_until(lambda: "0.01 cores" in cluster.run_cli(*set_quota, check=False).stdout, "the quota")
    transaction = cluster.open_stream("busy")
    transaction.execute_sql("BEGIN", "INSERT INTO t VALUES (1)")
    retry_delays, stopped = [], threading.Event()

    def send_reads() -> None:
        while not stopped.is_set():
            if (response := send_long_read(server.host)).status == 429:
                retry_delays.append(int(response.headers["Retry-After"]))
            elif response.status != 200:
                raise BugFound(f"expected status 200 or 429, got {response.status}")

    client_count = 1 if is_control or has_quota else 32
    with ThreadPoolExecutor(client_count) as pool:
        clients = [pool.submit(send_reads) for _ in range(client_count)]
        deadline = time.monotonic() + (3 if is_control else 20)
        try:
            while len(retry_delays) < MIN_REFUSAL_COUNT and time.monotonic() < deadline:
                cluster.execute_sql("neighbour", LONG_READ)
                transaction.execute_sql("SELECT count(*) FROM t")
            transaction.execute_sql("COMMIT", close=True)
        finally:
            stopped.set()
    for client in clients:
        client.result()
    if (len(retry_delays) >= MIN_REFUSAL_COUNT) == is_control or 0 in retry_delays:
        raise BugFound(f"expected refusals only under overload, each with a delay; got {retry_delays[:60]}")
    return f"{len(retry_delays)} requests were refused"


run_case(check_refusals)
