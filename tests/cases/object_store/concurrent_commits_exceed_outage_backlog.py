"""In a store outage, concurrent writers of a replicated tenant pass the backlog limit of 128 MiB.

Promise (docs/guarantees.md): "Writes are refused once the bucket is 60 s or 128 MiB behind."

The store is down, and 5 clients each commit 100 MB at the same time. With `--control`, they commit one after another,
as in object_store/outage_backlog_exceeds_128_mib.py.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [Case(bug=140)]

RESOURCES = Resources(cores=1, memory_gib=4)

LIMIT_MB, COMMIT_MB, CLIENT_COUNT = (128 << 20) / 1e6, 100, 5
INSERT = f"""WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < {COMMIT_MB})
INSERT INTO documents SELECT randomblob(1000000) FROM c"""


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE documents (body)")
    cluster.call_admin("PATCH", "tenants/shop", {"durability": "replicated"})
    time.sleep(3)
    owner = cluster.wait_for_group("shop")[0]
    cluster.set_store_faults({"kind": "down"})
    time.sleep(2.5)

    def send_write(_):
        try:
            cluster.execute_sql("shop", INSERT, via=owner)
            return "OK"
        except RequestError as error:
            return error.code

    with ThreadPoolExecutor(1 if is_control else CLIENT_COUNT) as executor:
        outcomes = list(executor.map(send_write, range(CLIENT_COUNT)))
    acknowledged_mb = outcomes.count("OK") * COMMIT_MB
    summary = f"{acknowledged_mb} MB were acknowledged while the store was down: {outcomes}"
    # The write that crosses the limit may succeed.
    if acknowledged_mb - COMMIT_MB > LIMIT_MB:
        raise BugFound(summary)
    return summary


run_case(run_scenario)
