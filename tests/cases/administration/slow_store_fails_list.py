"""While each store request takes 2.2 s longer, every list of tenants fails, although the owner confirms its status.

No server has a fault. Reads, writes and `GET tenants/TENANT` succeed. `--control` adds 0.6 s instead.
`--mixed` lists through a server of the previous release.
"""

import os
import sys
import time

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [
    Case(bug=165),
    Case(bug=165, flags="--mixed"),
]

RESOURCES = Resources(seconds=50)

FLAGS = ("--worker-threads", "2", "--wal-size", "8MiB")


def check_list(cluster, is_control):
    cluster.start_store("--no-fsync")
    if "--mixed" in sys.argv:
        cluster.start_server("old", *FLAGS, binary=os.environ["PAGEFILL_PREVIOUS_BINARY"])
    cluster.start_servers(3, *FLAGS)
    server = cluster.get_running_server()
    for index in range(20):
        tenant = f"app-{index}"
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t (value)")
        owner, *_ = cluster.wait_for_group(tenant)
        if owner.node_id != "old":
            break
    time.sleep(3)
    cluster.set_store_faults({"kind": "slow", "delay_ms": 600 if is_control else 2200})
    time.sleep(5)
    results = []
    for _ in range(3):
        cluster.execute_sql(tenant, "INSERT INTO t VALUES (1)", via=owner)
        status = cluster.call_admin("GET", f"tenants/{tenant}", via=owner)
        assert (status["state"], status["owner"]) == ("complete", owner.node_id), status
        try:
            entries = cluster.call_admin("GET", "tenants", via=server)
            results += [entry["state"] for entry in entries if entry["name"] == tenant]
        except RequestError as error:
            results.append(error.code)
    if set(results) != {"complete"}:
        raise BugFound(f"expected each list to show the state complete, as the status did; got {results}")
    return str(results)


run_case(check_list)
