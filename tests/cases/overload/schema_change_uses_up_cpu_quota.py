"""Under a CPU quota, a long schema change gets the tenant's point reads refused. `--control` omits it."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.sql import generate_series
from support.tenant import start_tenant, try_statement

CASES = [Case(bug=492)]
SCHEMA_CHANGE = f"CREATE TABLE copy AS {generate_series(10**12)} SELECT count(*) FROM series"
CPU_QUOTA = 0.05


def check_reads(cluster: Cluster, is_control: bool) -> str:
    start_tenant(cluster, "CREATE TABLE t (value)")
    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": CPU_QUOTA})
    started_at, outcomes = time.monotonic(), Counter()
    with ThreadPoolExecutor() as pool:
        if not is_control:
            pool.submit(try_statement, cluster, SCHEMA_CHANGE)
            wait_until(lambda: cluster.call_admin("GET", "tenants/app")["schema_change"], "the schema change")
        for _ in range(60):
            result = try_statement(cluster, "SELECT count(*) FROM t")
            outcomes["ok" if result == [(0,)] else result] += 1
            time.sleep(0.1)
        cluster.call_admin("POST", "tenants/app/cancel")
    cpu_seconds = cluster.call_admin("GET", "usage?tenant=app")["tenants"][0]["cpu_ms"] / 1000
    max_cpu_seconds = CPU_QUOTA * (time.monotonic() - started_at + 1) + 0.1
    if set(outcomes) != {"ok"} or cpu_seconds > max_cpu_seconds:
        raise BugFound(
            f"expected no refusal and at most {max_cpu_seconds:.2f} s of CPU, got {outcomes} and {cpu_seconds} s"
        )
    return f"every read succeeded, and the tenant used {cpu_seconds} s of CPU"


run_case(check_reads)
