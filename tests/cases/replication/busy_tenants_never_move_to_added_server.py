"""An added server gets no share of tenants whose reads use over about 10 MB of distinct pages a second.

Trigger: s1 owns 3 tenants of 30 MB, and each gets 100 SELECTs a second of 50 random rows. s2 is added.

Expected: s2 owns a tenant within 40 s, with `--rebalance-interval 2s`. `--control` reads 1 row in each SELECT.
"""

import random
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.load import start_load

CASES = [Case(bug=73)]

RESOURCES = Resources(seconds=90)

TENANTS = ("first", "second", "third")
TOTAL_ROW_COUNT = 30_000
LOAD_SECONDS = 70


def check_move(cluster: Cluster, is_control: bool) -> str:
    flags = (*SMALL_SERVER_FLAGS, "--takeover-timeout", "3s", "--rebalance-interval", "2s")
    cluster.start_store("--no-fsync")
    [source] = cluster.start_servers(1, *flags)
    rows_sql = f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {TOTAL_ROW_COUNT}) SELECT randomblob(900) FROM n"
    for tenant in TENANTS:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t(id INTEGER PRIMARY KEY, value)", f"INSERT INTO t(value) {rows_sql}")
        cluster.call_admin("POST", f"tenants/{tenant}/snapshot")

    def create_sql() -> str:
        row_ids = ",".join(str(random.randint(1, TOTAL_ROW_COUNT)) for _ in range(1 if is_control else 50))
        return f"SELECT sum(unicode(value)) FROM t WHERE id IN ({row_ids})"

    loads = [start_load(source, tenant, create_sql, 10, LOAD_SECONDS, pause=0.095) for tenant in TENANTS]
    started_at = time.monotonic()
    cluster.start_server("s2", *flags)
    while (seconds := time.monotonic() - started_at) < LOAD_SECONDS + 40:
        if any(cluster.call_admin("GET", f"tenants/{tenant}")["owner"] == "s2" for tenant in TENANTS):
            break
        time.sleep(0.5)
    summary = (
        f"s2 owned a tenant {seconds:.0f} s after its start, and the load ended after {LOAD_SECONDS} s; "
        f"{source.log_path.read_text().count('moving a tenant')} moves were planned; "
        f"results {[dict(get_results()) for get_results in loads]}"
    )
    if seconds > 40:
        raise BugFound(summary)
    return summary


run_case(check_move)
