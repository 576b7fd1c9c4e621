"""A server of this release starts beside a running 0.1.0 server whose store requests are slow for a few seconds.

Trigger: the operator upgrades one server at a time, by habit. While the new server starts, the store answers the
0.1.0 server 5 s late. The start-up check waits 4 s for that server to delete a probe, takes it for dead and deletes
its record. The new server then rewrites the tenant in version 2, and the 0.1.0 server fails its every request.

Expected (O38): "This release refuses to start while a 0.1.0 server runs on the bucket".
`--control` leaves the store at its normal speed.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.migration import OLD_BINARY
from support.sql import try_sql

CASES = [Case(bug=77)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    old_server = cluster.start_server("old", binary=OLD_BINARY)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE orders AS SELECT 1 AS total")
    if not is_control:
        cluster.set_store_faults({"kind": "slow", "delay_ms": 5000, "client": "old"})
    try:
        new_server = cluster.start_server("new")
    except RuntimeError as error:
        assert "earlier release" in str(error), error
        return "the new server refused to start"
    cluster.set_store_faults()
    cluster.execute_sql("acme", "INSERT INTO orders VALUES (2)", via=new_server)
    time.sleep(15)
    result = try_sql(cluster, "acme", "SELECT count(*) FROM orders", via=old_server)
    raise BugFound(
        f"expected a refusal; both servers run, and 15 s after the slowness the 0.1.0 server answers {result}"
    )


run_case(run_scenario)
