"""Requests that end in `COMMIT; BEGIN IMMEDIATE` are acknowledged past the bound on unshipped commits.

Trigger: the store is down. A client of a `replicated` tenant commits each transaction and begins the next in
the same request, so that its stream holds the write lock whenever a request arrives.

Expected: writes are refused once the bucket is 60 s or 128 MiB behind (docs/guarantees.md).
`--control` sends `BEGIN IMMEDIATE` at the start of each request.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.cluster import SERVER_FLAGS, create_replicated_tenant
from support.processes import read_resident_mib

CASES = [Case(bug=13)]

RESOURCES = Resources(memory_gib=2)

SQL = "REPLACE INTO t VALUES (1, randomblob(1000000))"
MAX_COMMIT_COUNT = 450
MAX_EXPECTED_COMMIT_COUNT = 145


def run_writes(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, *SERVER_FLAGS, "--takeover-timeout", "3s")
    group = create_replicated_tenant(cluster, "app", "CREATE TABLE t(k INTEGER PRIMARY KEY, v)")
    cluster.execute_sql("app", SQL)
    cluster.call_admin("POST", "tenants/app/checkpoint")
    stream = cluster.open_stream("app", via=group[0])
    statements = ["BEGIN IMMEDIATE", SQL, "COMMIT"] if is_control else [SQL, "COMMIT", "BEGIN IMMEDIATE"]
    if not is_control:
        stream.execute_sql("BEGIN IMMEDIATE")
    cluster.set_store_faults({"kind": "down"})
    started_at, commit_count, refusal = time.monotonic(), 0, None
    while commit_count < MAX_COMMIT_COUNT and refusal is None:
        try:
            stream.execute_sql(*statements)
            commit_count += 1
        except RequestError as error:
            refusal = error
        time.sleep(max(0, started_at + 0.15 * commit_count - time.monotonic()))
    summary = (
        f"{commit_count} commits of 1 MB were acknowledged in {time.monotonic() - started_at:.0f} s without "
        f"the store; refusal: {refusal}; memory: {[read_resident_mib(server) for server in group]} MiB"
    )
    if commit_count > MAX_EXPECTED_COMMIT_COUNT:
        raise BugFound(f"expected a refusal at 128 MiB or 60 s; {summary}")
    return summary


run_case(run_writes)
