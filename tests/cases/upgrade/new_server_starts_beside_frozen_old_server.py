"""A server of this release starts beside a 0.1.0 server that is frozen throughout its start.

Expected (O38): it refuses, and starts once the old server is dead. `--control` leaves the old server running.
"""

import signal

from harness import BugFound, Case, Cluster, run_case
from support.migration import OLD_BINARY

CASES = [Case(bug=77)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    old_server = cluster.start_server("old", binary=OLD_BINARY)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE orders AS SELECT 1 AS total")
    assert old_server.process
    if not is_control:
        old_server.process.send_signal(signal.SIGSTOP)
    try:
        cluster.start_server("new")
    except RuntimeError as error:
        assert "earlier release" in str(error), error
    else:
        raise BugFound("expected a refusal; the new server started beside the 0.1.0 server")
    old_server.stop_process()
    assert cluster.execute_sql("acme", "SELECT * FROM orders", via=cluster.start_server("new")) == [(1,)]
    return "the new server refused to start until the old one was dead"


run_case(run_scenario)
