"""Writes that name their SQL by `sql_id` are acknowledged past the bound on unshipped commits.

Trigger: the store is down. A `replicated` tenant gets autocommit writes on one HTTP stream, whose SQL an
earlier request stored with `store_sql`.

Expected: writes are refused once the bucket is 60 s or 128 MiB behind (docs/guarantees.md).
`--control` sends the same SQL as text on the same kind of stream.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.cluster import create_replicated_tenant
from support.processes import read_resident_mib

CASES = [Case(bug=13)]

RESOURCES = Resources(memory_gib=2)

SQL = "REPLACE INTO t VALUES (1, randomblob(1000000))"
MAX_COMMIT_COUNT = 500
MAX_EXPECTED_COMMIT_COUNT = 145


def run_writes(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", 2, "--takeover-timeout", "3s")
    group = create_replicated_tenant(cluster, "app", "CREATE TABLE t(k INTEGER PRIMARY KEY, v)")
    cluster.execute_sql("app", SQL)
    cluster.call_admin("POST", "tenants/app/checkpoint")
    stream = cluster.open_stream("app", via=group[0])
    stream.send_pipeline([{"type": "store_sql", "sql_id": 1, "sql": SQL}])
    request = {"type": "execute", "stmt": {"sql": SQL} if is_control else {"sql_id": 1}}
    cluster.set_store_faults({"kind": "down"})
    started_at, commit_count, refusal = time.monotonic(), 0, None
    while commit_count < MAX_COMMIT_COUNT and refusal is None:
        try:
            result = stream.send_pipeline([request])[0]
            refusal = result.get("error")
        except RequestError as error:
            refusal = error
        commit_count += refusal is None
        time.sleep(max(0, started_at + 0.15 * commit_count - time.monotonic()))
    summary = (
        f"{commit_count} commits of 1 MB were acknowledged in {time.monotonic() - started_at:.0f} s without "
        f"the store; refusal: {refusal}; memory: {[read_resident_mib(server) for server in group]} MiB"
    )
    if commit_count > MAX_EXPECTED_COMMIT_COUNT:
        raise BugFound(f"expected a refusal at 128 MiB or 60 s; {summary}")
    return summary


run_case(run_writes)
