"""While the store answers with HTTP 403, all peer connections are reset for over 5 s.

Expected (docs/guarantees.md): a `replicated` tenant's reads wait and succeed, as all three servers are up.
`--control` has the resets alone.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.network import reject_connections

CASES = [Case(bug=258, expected_failure="expected the row, got UNAVAILABLE")]
LEASE_EXPIRY_SECONDS = 3
"""No lease outlasts this, so a later read needs a peer or the store."""
MAX_WAIT_SECONDS = 10
"""Less than a request's routing timeout of 15 s."""


def check_reads(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    create_tenant(cluster, "app", "replicated")
    cluster.execute_sql("app", "INSERT INTO t (value) VALUES ('paid')")
    if not is_control:
        cluster.set_store_faults({"kind": "access_denied"})
    reject_connections(8081)
    time.sleep(LEASE_EXPIRY_SECONDS)
    executor = ThreadPoolExecutor()
    reads = [executor.submit(cluster.execute_sql, "app", "SELECT value FROM t", via=server) for server in servers]
    wait(reads, MAX_WAIT_SECONDS)
    cluster.heal_links()
    for read in reads:
        try:
            assert read.result() == [("paid",)]
        except RequestError as error:
            raise BugFound(f"expected the row, got {error}") from error
    return "the reads succeeded"


run_case(check_reads)
