"""In a store outage, each late statement of a long pipeline waits 30 s, and its `replicated` tenant stops.

The store is down, all three servers are up, and every page is local. One pipeline of 20,000 single-row updates
commits over 128 MiB of page versions, although it changes only two pages. Expected: it is answered, and other clients
go on. `--control` sends 10,000 updates.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, Stream, run_case, wait_until
from support.cluster import SERVER_FLAGS, create_tenant
from support.sql import try_sql

CASES = [Case(bug=499)]
RESOURCES = Resources(seconds=20, memory_gib=2)
CLIENT_TIMEOUT_S = 70


def check_tenant_after_long_pipeline(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(3, *SERVER_FLAGS)
    owner, _, _ = create_tenant(cluster, "app", "replicated")
    cluster.execute_sql("app", "INSERT INTO t VALUES (1, 0)", "CREATE TABLE other(value)")
    wait_until(lambda: cluster.call_admin("GET", "tenants/app")["state"] == "complete", "the fill")
    cluster.set_store_faults({"kind": "down"})
    statements = ["UPDATE t SET value = value + 1"] * (10_000 if is_control else 20_000)
    started_at = time.monotonic()
    try:
        Stream(f"{owner.url}/t/app", timeout=CLIENT_TIMEOUT_S).execute_sql(*statements, close=True)
        outcome = "a response"
    except RequestError as error:
        outcome = str(error)[:90]
    outcome = f"the pipeline got {outcome} after {time.monotonic() - started_at:.1f} s"
    result = try_sql(cluster, "app", "SELECT count(*) FROM other", via=owner)
    if isinstance(result, RequestError):
        raise BugFound(f"{outcome}; expected a read to succeed, got {result}")
    return f"{outcome}, and a read got {result}"


run_case(check_tenant_after_long_pipeline)
