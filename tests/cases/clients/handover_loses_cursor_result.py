"""A graceful restart of the owner loses the rows of a `DELETE ... RETURNING` cursor of 3 MB, which it has committed.

The DELETE waits for the write lock behind a transaction that ends 4.8 s after SIGTERM, when the stream gate is closed.
Expected: the 3 rows, or an error and no deletion. `--control` sends no signal.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, send_request

CASES = [Case(bug=179)]


def check_cursor(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE jobs (data)", *["INSERT INTO jobs VALUES (randomblob(750000))"] * 3)
    owner = cluster.wait_for_group("acme")[0]
    router = next(server for server in servers if server is not owner)
    body = {"batch": {"steps": [{"stmt": {"sql": "DELETE FROM jobs RETURNING data"}}]}}
    # A read transaction keeps the handover waiting until the writer has begun.
    reader, writer = (cluster.open_stream("acme", router) for _ in range(2))
    reader.execute_sql("BEGIN", "SELECT count(*) FROM jobs")
    if not is_control:
        owner.process.send_signal(signal.SIGTERM)
    time.sleep(3)
    writer.execute_sql("BEGIN IMMEDIATE")
    reader.execute_sql("COMMIT", close=True)
    future = ThreadPoolExecutor().submit(send_request, "POST", f"{router.url}/t/acme/v3/cursor", body)
    time.sleep(1.8)
    writer.execute_sql("COMMIT", close=True)
    status, response = future.result()
    ((row_count,),) = cluster.execute_sql("acme", "SELECT count(*) FROM jobs", via=router)
    if status != 200 and row_count == 0:
        raise BugFound(f"expected the 3 deleted rows; got {status} {response}")
    return f"status {status}, {row_count} rows remain"


run_case(check_cursor)
