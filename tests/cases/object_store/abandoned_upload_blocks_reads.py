"""A `replicated` tenant's reads fail while the upload of a request that has lost its client is retried.

One pipeline inserts 45 MB, which spills with `--page-memory 256MiB`, and then counts the rows, so its upload follows its
commit. The store fails that upload, and the client disconnects. All servers are up, and every page is local.
Expected: reads of another table succeed. `--control` keeps the client connected.
"""

import http.client
import json
import time

from harness import STORE_URL, BugFound, Case, Cluster, RequestError, Resources, run_case, send_request, wait_until
from support.cluster import create_tenant, start_cluster
from support.http import build_pipeline
from support.sql import generate_series, try_sql

CASES = [Case(bug=551, expected_failure="expected a read of local pages to succeed, got UNAVAILABLE")]
RESOURCES = Resources(memory_gib=2)

# The owner notices the disconnect during these reads, and retries the upload for much longer.
READ_SECONDS = 15


def check_reads(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, 3, "--page-memory", "256MiB")
    owner, _, _ = create_tenant(cluster, "app", "replicated")
    cluster.execute_sql("app", "INSERT INTO t VALUES (1, 1)", "CREATE TABLE documents(body)")
    wait_until(lambda: cluster.call_admin("GET", "tenants/app")["state"] == "complete", "the fill")
    cluster.set_store_faults({"kind": "down", "method": "PUT", "key_contains": "layers/commit"})
    insert = f"{generate_series(45)} INSERT INTO documents SELECT zeroblob(1000000) FROM series"
    body = json.dumps(build_pipeline(insert, "SELECT count(*) FROM documents"))
    connection = http.client.HTTPConnection(owner.host, 8080)
    connection.request("POST", "/t/app/v3/pipeline", body, {"Content-Type": "application/json"})
    wait_until(lambda: send_request("GET", f"{STORE_URL}/_stats")[1]["fault_count"], "the failed upload")
    if not is_control:
        connection.close()

    deadline = time.monotonic() + READ_SECONDS
    while time.monotonic() < deadline:
        if isinstance(result := try_sql(cluster, "app", "SELECT value FROM t", via=owner), RequestError):
            raise BugFound(f"expected a read of local pages to succeed, got {result}")
        time.sleep(0.1)
    return f"all reads of {READ_SECONDS} s succeeded"


run_case(check_reads)
