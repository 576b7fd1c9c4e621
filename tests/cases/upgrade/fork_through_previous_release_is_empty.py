"""`pagefill fork --url` through a server of `0fdca77` creates an empty tenant, and its repeat says that it exists.

Trigger: during a rolling upgrade, the URL or a load balancer reaches a server that is not upgraded yet.
`--control` sends the first attempt to the upgraded server.
"""

import os

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SMALL_SERVER_FLAGS, wait_for_members

CASES = [Case(bug=312, expected_failure=".")]


def check_fork(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    previous = cluster.start_server("s1", *SMALL_SERVER_FLAGS, binary=os.environ["PAGEFILL_PREVIOUS_BINARY"])
    upgraded = cluster.start_server("s2", *SMALL_SERVER_FLAGS)
    wait_for_members(cluster, [previous, upgraded])
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t AS SELECT 'paid' AS value")
    results = [
        cluster.run_cli("fork", "acme", "acme-copy", "--url", server.url, check=False)
        for server in (upgraded if is_control else previous, upgraded)
    ]
    try:
        rows = cluster.execute_sql("acme-copy", "SELECT value FROM t")
    except RequestError as error:
        messages = [result.stderr.strip() or result.stdout.strip() for result in results]
        raise BugFound(f"expected the source's row in the fork, got {error}; the attempts said {messages}") from error
    assert rows == [("paid",)], rows
    return "the fork has the row"


run_case(check_fork)
