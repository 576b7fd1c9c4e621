"""A busy tenant's status names no standby for as long as the load lasts.

Trigger: a tenant of 60 MB gets about 220 requests a second, each of which uses `--row-count` random rows (default 5).
`--workload` is `update` (default) or `select`. Its standby is killed.

Expected: a loaded standby within 20 s. `--control` uses 1 row in each request.
"""

import random
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.load import start_load
from support.processes import get_option

CASES = [Case(bug=73)]

RESOURCES = Resources(seconds=70, memory_gib=2)

TOTAL_ROW_COUNT = 60_000
LOAD_SECONDS = 50


def check_standby(cluster: Cluster, is_control: bool) -> str:
    row_count, workload = int(get_option("--row-count", "5")), get_option("--workload", "update")
    row_count = 1 if is_control else row_count
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, *SMALL_SERVER_FLAGS, "--takeover-timeout", "3s")
    create_tenant(cluster, "app", get_option("--durability", "replicated"))
    rows_sql = (
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10000) SELECT randomblob(900) FROM n"
    )
    for _ in range(TOTAL_ROW_COUNT // 10_000):
        cluster.execute_sql("app", f"INSERT INTO t(value) {rows_sql}")
    cluster.call_admin("POST", "tenants/app/snapshot")
    owner, standby, _ = cluster.wait_for_group("app")

    def create_sql() -> str:
        row_ids = ",".join(str(random.randint(1, TOTAL_ROW_COUNT)) for _ in range(row_count))
        action = "UPDATE t SET value = randomblob(900)" if workload == "update" else "SELECT sum(unicode(value)) FROM t"
        return f"{action} WHERE id IN ({row_ids})"

    get_results = start_load(owner, "app", create_sql, 22, LOAD_SECONDS, pause=0.095)
    time.sleep(5)
    standby.stop_process()
    killed_at = time.monotonic()
    while (seconds := time.monotonic() - killed_at) < LOAD_SECONDS + 30:
        status = cluster.call_admin("GET", "tenants/app", via=owner)
        if status["standby"] not in (None, standby.node_id):
            break
        has_hot_pages = status["standby_has_hot_pages"]
        time.sleep(0.2)
    summary = (
        f"a standby was named {seconds:.1f} s after the kill, and the load ended {LOAD_SECONDS - 5} s after it; "
        f"standby_has_hot_pages was {has_hot_pages} until then; results {dict(get_results())}"
    )
    if seconds > 20:
        raise BugFound(summary)
    return summary


run_case(check_standby)
