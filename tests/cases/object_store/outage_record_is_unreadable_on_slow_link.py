"""A large commit from a store outage is one log record, which a GET on a slow link never finishes.

Promises: reads recover by themselves when the store does (A6); opening a tenant of any size takes one round trip
(F7); a lost database is back online in well under a second (B1).

A replicated tenant commits 100 MB while the store is down, and ships it when the store returns. Downloads are then
limited to 50 Mbit/s. Its servers are lost before they merge the record, and a new server gets a read of
one small row. `--control` has no outage.
"""

import time

from harness import BugFound, Case, RequestError, Resources, run_case
from support.network import limit_store_link
from support.sql import build_insert

CASES = [Case(bug=72)]

RESOURCES = Resources(memory_gib=3)


def run(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE documents (body)", "CREATE TABLE settings AS SELECT 1")
    cluster.call_admin("PATCH", "tenants/shop", {"durability": "replicated"})
    group = cluster.wait_for_group("shop")
    time.sleep(3)
    if not is_control:
        cluster.set_store_faults({"kind": "down"})
        time.sleep(2.5)
    cluster.execute_sql("shop", build_insert(100), via=group[0])
    cluster.set_store_faults()
    cluster.call_admin("PATCH", "tenants/shop", {"durability": "bucket"})
    for server in group:
        server.process.kill()
    limit_store_link("download", 50)
    server = cluster.start_server("s4")
    start = time.monotonic()
    while time.monotonic() < start + 60:
        try:
            cluster.execute_sql("shop", "SELECT * FROM settings", via=server)
            return f"the read succeeded after {time.monotonic() - start:.1f} s"
        except RequestError as error:
            last_error = error
    raise BugFound(f"no read succeeded in 60 s with a healthy store: {last_error}")


run_case(run)
