"""A transaction through the proxy always gets `STREAM_EXPIRED` if one of its responses takes over 0.7 s to arrive.

The links between the proxy and the servers have 10 Mbit/s and a round trip of 40 ms. The transaction writes a row,
reads 1.5 MB and commits at once, while another client writes. `--control` does not limit the bandwidth.
"""

import threading
import time

from harness import BINARY, BugFound, Case, Cluster, RequestError, Stream, run_case, wait_until
from support.cluster import create_tenant, start_cluster
from support.http import send_pipeline
from support.links import Network

CASES = [Case(bug=398)]
PROXY_ADDRESS = "127.0.2.1:8000"
TENANT_URL = f"http://{PROXY_ADDRESS}/t/app"
FILL_DOCUMENTS = """CREATE TABLE documents AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1500)
SELECT hex(randomblob(500)) AS body FROM n"""


def check_transaction(cluster: Cluster, is_control: bool) -> str:
    network = Network(cluster, mtu=1500)
    servers = start_cluster(cluster, 3)
    owner, _, _ = create_tenant(cluster, "app")
    cluster.execute_sql("app", FILL_DOCUMENTS)
    seeds = ",".join(server.url for server in servers)
    cluster.start_process("proxy", [BINARY, "proxy", "--listen", PROXY_ADDRESS, "--url", seeds, "--worker-threads", 2])
    wait_until(lambda: Stream(TENANT_URL).execute_sql("SELECT 1", close=True), "the proxy")
    for server in servers:
        for source, target in ((0, server.index), (server.index, 0)):
            network.set_link(source, target, delay_ms=20, bytes_per_s=0 if is_control else 1_250_000)

    def insert_rows() -> None:
        for _ in range(1000):
            send_pipeline(owner, "app", "INSERT INTO t VALUES (NULL, 'other')")
            time.sleep(0.05)

    threading.Thread(target=insert_rows, daemon=True).start()
    stream, started_at = Stream(TENANT_URL), time.monotonic()
    try:
        stream.execute_sql("BEGIN IMMEDIATE", "INSERT INTO t VALUES (-1, 'report')")
        stream.execute_sql("SELECT body FROM documents")
        stream.execute_sql("COMMIT", close=True)
    except RequestError as error:
        raise BugFound(
            f"expected a commit of a transaction that was never idle, got after {time.monotonic() - started_at:.1f} s: {error}"
        ) from error
    return f"the transaction committed in {time.monotonic() - started_at:.1f} s"


run_case(check_transaction)
