"""A server that its peers cannot reach asks them for tenants in a tight loop, as they drop each plan at once.

With `--previous`, those peers run the previous release. `--control` leaves the links intact.
"""

import os
import sys
import time

from harness import BINARY, BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=511), Case(bug=511, flags="--previous")]
TENANT_COUNT = 24
DURATION_SECONDS = 10
# One round a second, in which three sources may each repeat an offer.
MAX_OFFER_COUNT = TENANT_COUNT + 3 * DURATION_SECONDS


def check_offers(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    binary = os.environ["PAGEFILL_PREVIOUS_BINARY"] if "--previous" in sys.argv else BINARY
    sources = cluster.start_servers(3, *SMALL_SERVER_FLAGS, binary=binary)
    for index in range(TENANT_COUNT):
        cluster.call_admin("PUT", f"tenants/t{index}")
        cluster.execute_sql(f"t{index}", "CREATE TABLE t (value)")
    target = cluster.start_server("s4", *SMALL_SERVER_FLAGS, "--rebalance-interval", "1s", wait=False)
    for source in [] if is_control else sources:
        cluster.cut_link(source, target)
    time.sleep(DURATION_SECONDS)
    offer_count = sum(source.log_path.read_text().count("moving a tenant") for source in sources)
    if offer_count > MAX_OFFER_COUNT:
        raise BugFound(f"expected at most {MAX_OFFER_COUNT} offers in {DURATION_SECONDS} s, got {offer_count}")
    return f"{offer_count} offers"


run_case(check_offers)
