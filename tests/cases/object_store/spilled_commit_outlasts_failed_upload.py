"""A spilled transaction that is followed by any statement stops a `replicated` tenant for the rest of a store outage.

The store is down, all three servers are up, and every page is local. One pipeline inserts 45 MB, which spills with
`--page-memory 256MiB`, and then counts the rows. Expected: the insert fails after 30 s of failed uploads, and other
clients' reads and writes go on. `--control` sends the insert without the query.

With `--unspilled`, the servers have the default memory, and one pipeline commits three inserts of 50 MB, none of
which spills. Reads must go on, whether the inserts commit or are refused. Its `--control` sends two inserts.

With `--late`, the store takes the test write that precedes the commit, and fails the upload that follows it. The
request must then apply nothing.
"""

import sys

from harness import BugFound, Case, Cluster, RequestError, Resources, Stream, run_case, wait_until
from support.cluster import SERVER_FLAGS, create_tenant
from support.sql import generate_series, run_pipeline, try_sql

CASES = [Case(bug=417), Case(bug=417, flags="--unspilled"), Case(bug=417, flags="--late")]
RESOURCES = Resources(seconds=120, memory_gib=2)


def build_insert(megabytes: int) -> str:
    return f"{generate_series(megabytes)} INSERT INTO documents SELECT zeroblob(1000000) FROM series"


def check_tenant_after_failed_upload(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    is_unspilled = "--unspilled" in sys.argv
    cluster.start_servers(3, *SERVER_FLAGS, *([] if is_unspilled else ["--page-memory", "256MiB"]))
    owner, _, _ = create_tenant(cluster, "app", "replicated")
    cluster.execute_sql("app", "INSERT INTO t VALUES (1, 1)", "CREATE TABLE documents(body)")
    wait_until(lambda: cluster.call_admin("GET", "tenants/app")["state"] == "complete", "the fill")
    is_late = "--late" in sys.argv
    cluster.set_store_faults({"kind": "down", **({"key_contains": "layers/commit"} if is_late else {})})
    if is_unspilled:
        statements = [build_insert(50)] * (2 if is_control else 3)
    else:
        statements = [build_insert(45)] + ([] if is_control else ["SELECT count(*) FROM documents"])
    try:
        outcome = run_pipeline(Stream(f"{owner.url}/t/app", timeout=120), *statements, close=True)
    except RequestError as error:
        outcome = error.code
    later_statements = ["SELECT count(*) FROM documents"] + ([] if is_unspilled else ["UPDATE t SET value = 2"])
    results = [try_sql(cluster, "app", sql, via=owner) for sql in later_statements]
    if errors := [str(result)[:90] for result in results if isinstance(result, RequestError)]:
        raise BugFound(f"the large request got {outcome}; expected {later_statements} to succeed, got {errors}")
    if is_late and results[0] != [(0,)]:
        raise BugFound(f"the large request got {outcome}; expected no row, got {results[0]}")
    return f"the large request got {outcome}, and later requests got {results}"


run_case(check_tenant_after_failed_upload)
