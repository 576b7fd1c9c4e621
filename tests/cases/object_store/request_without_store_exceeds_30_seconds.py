"""A request that needs missing pages takes far longer than the documented three reads of about 10 s.

Trigger: a tenant with 8 tables of 4 MB is opened on empty disks with its fill paused. Then the store stops answering
reads of its layers (`--fault stall`, the default) or closes their connections (`--fault down`). Requests of several
shapes are sent at the same time.

Expected: each request ends within about 30 s (35 s here). `--control` sets no fault.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, Stream, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.processes import get_option

CASES = [Case(bug=74)]

RESOURCES = Resources(seconds=60)

TABLE_COUNT = 8


def check_request_time(cluster: Cluster, is_control: bool) -> str:
    def select_row(table_index: int, row_id: int) -> str:
        return f"SELECT length(value) FROM t{table_index} WHERE id = {row_id}"

    shapes = {
        "select": [select_row(0, 2000)],
        "update": ["UPDATE t1 SET value = 0 WHERE id = 3000"],
        "eight-selects": [select_row(index, 1000) for index in range(TABLE_COUNT)],
        "eight-updates": [f"UPDATE t{index} SET value = 0 WHERE id = 1500" for index in range(TABLE_COUNT)],
        "read-transaction": ["BEGIN", *(select_row(index, 2500) for index in range(TABLE_COUNT)), "COMMIT"],
    }
    cluster.start_store("--no-fsync")
    [server] = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    rows_sql = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 4000) SELECT i, randomblob(900) FROM n"
    for tenant in shapes:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        for index in range(TABLE_COUNT):
            cluster.execute_sql(
                tenant, f"CREATE TABLE t{index}(id INTEGER PRIMARY KEY, value)", f"INSERT INTO t{index} {rows_sql}"
            )
        cluster.call_admin("POST", f"tenants/{tenant}/snapshot")
    server.stop_process(wipe_disk=True)
    cluster.start_server("s1", *SMALL_SERVER_FLAGS, "--fill-mb-per-s", 1)
    for tenant in shapes:
        cluster.call_admin("POST", f"tenants/{tenant}/fill/pause")
        cluster.execute_sql(tenant, "PRAGMA user_version = 1")
    if not is_control:
        cluster.set_store_faults({"kind": get_option("--fault", "stall"), "key_contains": "/layers/", "method": "GET"})

    def time_request(tenant: str) -> tuple[str, int, str]:
        requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in shapes[tenant]] + [{"type": "close"}]
        started_at = time.monotonic()
        try:
            results = Stream(f"{server.url}/t/{tenant}", timeout=150).send_pipeline(requests)
            outcome = ",".join(sorted({result.get("error", {}).get("code", "ok") for result in results[:-1]}))
        except RequestError as error:
            outcome = str(error)[:80]
        return tenant, round(time.monotonic() - started_at), outcome

    with ThreadPoolExecutor(len(shapes)) as executor:
        results = list(executor.map(time_request, shapes))
    summary = f"(request, seconds, outcome): {results}"
    if any(seconds > 35 for _, seconds, _ in results):
        raise BugFound(summary)
    return summary


run_case(check_request_time)
