"""One transaction of over 4 MiB stops a `replicated` tenant for the rest of a store outage.

Trigger: the store is down, all three servers are up, every page is local, and the bucket is behind by
a few kilobytes. One client inserts 5 MB.

Expected: reads and writes of local pages go on until the bucket is 60 s or 128 MiB behind
(docs/guarantees.md, Durability levels). At the least, other clients' small writes and reads go on.
`--control` inserts 3 MB.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Server, Stream, run_case
from support.cluster import create_replicated_tenant

CASES = [Case(bug=72)]


def time_statement(server: Server, sql: str, timeout: float) -> tuple[bool, str]:
    started_at = time.monotonic()
    try:
        is_success, outcome = True, Stream(f"{server.url}/t/app", timeout=timeout).execute_sql(sql, close=True)
    except RequestError as error:
        is_success, outcome = False, error
    return is_success, f"{sql[:48]}: {outcome} after {time.monotonic() - started_at:.2f} s"


def run_outage(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", 2, "--takeover-timeout", "3s")
    owner, *_ = create_replicated_tenant(cluster, "app", "CREATE TABLE files(v)", "CREATE TABLE events(v)")
    cluster.execute_sql("app", "INSERT INTO events VALUES (0)")
    cluster.call_admin("POST", "tenants/app/checkpoint")
    cluster.set_store_faults({"kind": "down"})
    time.sleep(3)
    cluster.execute_sql("app", "INSERT INTO events VALUES (1)")
    byte_count = 3_000_000 if is_control else 5_000_000
    results = [
        time_statement(owner, f"INSERT INTO files VALUES (zeroblob({byte_count}))", 2),
        time_statement(owner, "INSERT INTO events VALUES (2)", 20),
        time_statement(owner, "SELECT count(*) FROM events", 20),
        time_statement(owner, "INSERT INTO events VALUES (3)", 20),
    ]
    summary = "\n  ".join(description for _, description in results)
    if not all(is_success for is_success, _ in results):
        raise BugFound(f"expected all statements to succeed:\n  {summary}")
    return summary


run_case(run_outage)
