"""In a store outage, a replicated tenant acknowledges writes although the bucket is over 128 MiB behind.

Promise (docs/guarantees.md): "Writes are refused once the bucket is 60 s or 128 MiB behind."

The store is down, and a client commits 120 MB of random bytes at a time. With `--control`, it commits 3 MB at a time.
"""

import time

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [Case(bug=72)]

RESOURCES = Resources(cores=2, memory_gib=5)

LIMIT_MB = (128 << 20) / 1e6
INSERT = """WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < {})
INSERT INTO documents SELECT randomblob(1000000) FROM c"""


def run(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE documents (body)")
    cluster.call_admin("PATCH", "tenants/shop", {"durability": "replicated"})
    owner = cluster.wait_for_group("shop")[0]
    time.sleep(3)
    cluster.set_store_faults({"kind": "down"})
    time.sleep(2.5)
    commit_mb, acknowledged_mb, refusal = 3 if is_control else 120, 0, None
    try:
        while acknowledged_mb < 400:
            cluster.execute_sql("shop", INSERT.format(commit_mb), via=owner)
            acknowledged_mb += commit_mb
    except RequestError as error:
        refusal = str(error)[:80]
    summary = f"{acknowledged_mb} MB were acknowledged in commits of {commit_mb} MB; then {refusal}"
    # The write that crosses the limit may succeed, and so may a small one after it.
    if acknowledged_mb - commit_mb > LIMIT_MB + 4:
        raise BugFound(f"a write succeeded with the bucket {acknowledged_mb - commit_mb} MB behind: {summary}")
    return summary


run_case(run)
