"""`pagefill fork --url` through a server of `0fdca77` creates an empty tenant.

Expected: the command and a new server both refuse that release, and name the upgrade step. The tenant opens whole once
the old server has stopped. `--control` stops the old server first.
"""

import os
import signal

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import try_sql

CASES = [Case(bug=312)]


def check_fork(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    previous = cluster.start_server("s1", *SMALL_SERVER_FLAGS, binary=os.environ["PAGEFILL_0FDCA77_BINARY"])
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t AS SELECT 'paid' AS value")
    if not is_control:
        result = cluster.run_cli("fork", "acme", "acme-copy", "--url", previous.url, check=False)
        code = getattr(try_sql(cluster, "acme-copy", "SELECT 1"), "code", None)
        if result.returncode == 0 or "0059abb1" not in result.stderr or code != "TENANT_NOT_FOUND":
            raise BugFound(f"expected a refusal and no fork, got {result.stderr!r} and {code}")
        refused = cluster.start_server("s2", *SMALL_SERVER_FLAGS, wait=False)
        wait_until(lambda: not refused.is_running(), "the refusal of the new server")
        if "0059abb1" not in (log := refused.log_path.read_text()):
            raise BugFound(f"expected the upgrade step in the new server's error, got {log!r}")
    previous.stop_process(signal.SIGTERM)
    upgraded = cluster.start_server("s2", *SMALL_SERVER_FLAGS)
    cluster.run_cli("fork", "acme", "acme-copy", "--url", upgraded.url)
    if (rows := cluster.execute_sql("acme-copy", "SELECT value FROM t")) != [("paid",)]:
        raise BugFound(f"expected the source's row in the fork, got {rows}")
    return "the fork has the row"


run_case(check_fork)
