"""A server of this release starts beside a running 0.1.0 server if the GET of that server's record gets HTTP 403.

Listings succeed. `--control` denies no request.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.migration import OLD_BINARY
from support.sql import try_sql

CASES = [Case(bug=265)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    old_server = cluster.start_server("old", binary=OLD_BINARY)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE orders AS SELECT 1 AS total")
    if not is_control:
        cluster.set_store_faults({"kind": "access_denied", "method": "GET", "key_contains": "nodes/old"})
    try:
        new_server = cluster.start_server("new")
    except RuntimeError as error:
        assert ("earlier release" if is_control else "HTTP 403") in str(error), error
        return "the new server refused to start"
    cluster.set_store_faults()
    cluster.execute_sql("acme", "INSERT INTO orders VALUES (2)", via=new_server)
    time.sleep(15)
    result = try_sql(cluster, "acme", "SELECT count(*) FROM orders", via=old_server)
    raise BugFound(f"expected a refusal; both servers run, and the 0.1.0 server answers {result}")


run_case(run_scenario)
