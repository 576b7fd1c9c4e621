"""While the store refuses keys below `cluster/`, a server whose clock leads by over a minute fails commits.

The store's `Date` is two minutes behind the hosts from the start. The tenant's own prefix is healthy, and each log
record is created, but the failed PUT of `cluster/clock-leads/` beside it fails the commit. Expected
(docs/guarantees.md): commits depend neither on the hosts' clocks nor on another prefix.
`--control` leaves `Date` correct.
"""

import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.tenant import try_statement

CASES = [Case(bug=520)]
RESOURCES = Resources(seconds=100)
# A tenant stores the lead once in each minute of the host's clock.
WRITE_SECONDS = 65


def check_writes(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    date_fault = {"kind": "shift_date", "offset_s": 0 if is_control else -120}
    cluster.set_store_faults(date_fault)
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    create_tenant(cluster, "app")
    cluster.set_store_faults({"kind": "unavailable", "key_contains": "cluster/"}, date_fault)
    deadline = time.monotonic() + WRITE_SECONDS
    while (started_at := time.monotonic()) < deadline:
        if error_code := try_statement(cluster, "INSERT INTO t(value) VALUES ('paid')"):
            raise BugFound(
                f"expected every write to succeed, got {error_code} after {time.monotonic() - started_at:.0f} s"
            )
        time.sleep(0.5)
    return "every write succeeded"


run_case(check_writes)
