"""A change of the durability level fails with 503 UNAVAILABLE during a stall of PUTs, and is applied afterwards.

`--control` sends no SQL write during the stall. The same request then gets OUTCOME_UNKNOWN.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, run_case, send_request, wait_until

CASES = [Case(bug=220)]


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    owner, *_ = cluster.wait_for_group("app")
    cluster.set_store_faults({"kind": "stall", "method": "PUT"})
    with ThreadPoolExecutor(2) as executor:
        url = f"{owner.url}/admin/v1/tenants/app"
        change = executor.submit(send_request, "PATCH", url, {"durability": "replicated"})
        time.sleep(1)
        if not is_control:
            executor.submit(cluster.execute_sql, "app", "INSERT INTO t VALUES (1)")
        status, body = change.result()
    level_after_error = cluster.call_admin("GET", "tenants/app")["durability"]
    cluster.set_store_faults()
    wait_until(lambda: cluster.execute_sql("app", "INSERT INTO t VALUES (2) RETURNING 1"), "a write")
    final_level = cluster.call_admin("GET", "tenants/app")["durability"]
    summary = f"PATCH returned {status} {body}; durability was {level_after_error} after it, and later {final_level}"
    if status != 200 and body["code"] != "OUTCOME_UNKNOWN" and final_level != "bucket":
        raise BugFound(f"expected OUTCOME_UNKNOWN or an unchanged level; {summary}")
    return summary


run_case(run_scenario)
