"""While only an owner's PUTs below a tenant's `log/` stall, it keeps the tenant, and writes fail.

`--control` stalls all of that owner's PUTs for the tenant.
"""

import time

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=246)]


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    time.sleep(3)
    owner, _, witness = cluster.wait_for_group("app")
    fault = {"kind": "stall", "method": "PUT", "key_contains": "/app/" if is_control else "/app/log/"}
    cluster.set_store_faults(fault | {"client": owner.node_id})
    for index in range(30):
        try:
            cluster.execute_sql("app", "INSERT INTO t VALUES (1)", via=witness)
        except RequestError as error:
            raise BugFound(f"expected every write to succeed; write {index} got {error}") from error
        time.sleep(0.3)
    return "every write succeeded"


run_case(run_scenario)
