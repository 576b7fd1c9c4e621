"""A read returns an update that is not durable, from the page cache of an inline run that was aborted.

The store is stopped during each update. The readers' deadline is short, so that they make many requests.
`--control` has no readers.
"""

import http.client
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, Server, decode_value, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant

CASES = [Case()]
RESOURCES = Resources(cores=2)
ROUND_COUNT = 15
READER_COUNT = 24
OUTAGE_SECONDS = 0.5
READ_REQUEST = {"type": "execute", "stmt": {"sql": "SELECT value FROM t WHERE id = 1"}}


def read_values(server: Server, deadline: float) -> list[int]:
    """Return the results of the reads that succeed. The last one begins before `deadline`."""
    connection = http.client.HTTPConnection(server.host, 8080, timeout=60)
    body, values = json.dumps({"requests": [READ_REQUEST, {"type": "close"}]}), []
    while time.monotonic() < deadline:
        connection.request("POST", "/t/app/v3/pipeline", body, {"Pagefill-Timeout-Ms": "4"})
        response = connection.getresponse()
        content = json.load(response)
        if response.status == 200 and (result := content["results"][0])["type"] == "ok":
            values.append(decode_value(result["response"]["result"]["rows"][0][0]))
    connection.close()
    return values


def check_reads(cluster: Cluster, is_control: bool) -> str:
    store = cluster.start_store()
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    owner, _, _ = create_tenant(cluster, "app")
    cluster.execute_sql("app", "INSERT INTO t VALUES (1, 0)")
    with ThreadPoolExecutor(READER_COUNT + 1) as executor:
        for value in range(1, ROUND_COUNT + 1):
            store.send_signal(signal.SIGSTOP)
            update = executor.submit(cluster.execute_sql, "app", f"UPDATE t SET value = {value}", via=owner)
            deadline = time.monotonic() + OUTAGE_SECONDS
            readers = [executor.submit(read_values, owner, deadline) for _ in range(0 if is_control else READER_COUNT)]
            dirty_read_count = sum(reader.result().count(value) for reader in readers)
            is_acknowledged = update.done()
            store.send_signal(signal.SIGCONT)
            update.result()
            if dirty_read_count and not is_acknowledged:
                raise BugFound(f"{dirty_read_count} reads returned the value {value} before it was durable")
    return f"no read returned one of {ROUND_COUNT} updates before it was durable"


run_case(check_reads)
