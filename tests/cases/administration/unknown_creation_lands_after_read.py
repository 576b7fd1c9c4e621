"""A creation that returned `OUTCOME_UNKNOWN` is applied after a read has returned `TENANT_NOT_FOUND`.

Promise (docs/guarantees.md): a read that begins after `OUTCOME_UNKNOWN` settles the write, and "the table also holds
for creating, deleting and restoring a tenant".

The store closes the connections of the activation's manifest PUTs, and applies them 30 s late. `--undelete` undeletes
a tenant instead. With `--control`, those PUTs fail and are never applied.
"""

import sys
import threading
import time

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [
    Case(bug=144),
    Case(bug=144, flags="--undelete"),
]

RESOURCES = Resources(seconds=50)


def get_outcome(request):
    try:
        request()
        return "success"
    except RequestError as error:
        return error.code


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(3)
    operation = ("PUT", "tenants/shop")
    if "--undelete" in sys.argv:
        cluster.call_admin(*operation)
        cluster.execute_sql("shop", "CREATE TABLE payments (id)")
        cluster.call_admin("DELETE", "tenants/shop")
        operation = ("POST", "tenants/shop/undelete")
    # The boot pack is written between the reservation and the activation.
    cluster.set_store_faults({"kind": "stall", "method": "PUT", "key_contains": "boot"})
    fault = {"kind": "down"} if is_control else {"kind": "apply_late", "delay_ms": 30_000}
    threading.Timer(2, cluster.set_store_faults, [fault | {"method": "PUT", "key_contains": "manifest"}]).start()
    outcome = get_outcome(lambda: cluster.call_admin(*operation))
    assert outcome == "OUTCOME_UNKNOWN", outcome
    cluster.set_store_faults()
    first_read = get_outcome(lambda: cluster.execute_sql("shop", "SELECT 1"))
    time.sleep(20)
    final_read = get_outcome(lambda: cluster.execute_sql("shop", "SELECT 1"))
    summary = f"after OUTCOME_UNKNOWN, a read returned {first_read}, and a later one {final_read}"
    if (first_read, final_read) == ("TENANT_NOT_FOUND", "success"):
        raise BugFound(summary)
    return summary


run_case(run_scenario)
