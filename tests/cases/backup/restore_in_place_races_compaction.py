"""A restore in place fails with "object does not exist" beside a snapshot.

Trigger: a restore of the latest txid starts during `snapshot`, which publishes two manifests. Each releases the
layers that one attempt of the restore has planned.

Expected: each restore succeeds, and keeps every row. `--control` waits for the snapshot first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case

CASES = [Case(bug=256)]

RESOURCES = Resources(cores=1)

TENANT_COUNT = 150
DELAY_STEP_SECONDS = 0.015


def check_restores(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--first-byte-ms", "100-300")
    cluster.start_servers(1)
    executor = ThreadPoolExecutor(2 * TENANT_COUNT)

    def get_restore_error(index: int) -> RequestError | None:
        tenant, path = f"app-{index}", f"tenants/app-{index}"
        cluster.call_admin("PUT", path)
        cluster.execute_sql(tenant, "CREATE TABLE t(value)", "INSERT INTO t VALUES (1)")
        cluster.call_admin("POST", f"{path}/compact")
        cluster.execute_sql(tenant, "INSERT INTO t VALUES (2)")
        txid = cluster.call_admin("GET", path)["txid"]
        snapshot = executor.submit(cluster.call_admin, "POST", f"{path}/snapshot")
        if is_control:
            snapshot.result()
        time.sleep(index * DELAY_STEP_SECONDS)
        try:
            cluster.call_admin("POST", f"{path}/restore", {"txid": txid})
        except RequestError as error:
            return error
        if (rows := cluster.execute_sql(tenant, "SELECT value FROM t")) != [(1,), (2,)]:
            raise BugFound(f"expected rows 1 and 2 in {tenant} at txid {txid}, got {rows}")
        return None

    if errors := list(filter(None, executor.map(get_restore_error, range(TENANT_COUNT)))):
        raise BugFound(f"expected every restore to succeed; {len(errors)} of {TENANT_COUNT} failed: {errors[0]}")
    return f"{TENANT_COUNT} restores succeeded"


run_case(check_restores)
