"""From about 11 s after a router's SIGTERM, each request of a tenant that still runs its write takes 0.5 s.

A client sends one transaction of about 25 s in one request, through a server outside the tenant's group.
That server gets SIGTERM after 0.5 s. Another client reads from the owner. `--control` omits the signal.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Resources, run_case

CASES = [Case(bug=237)]

RESOURCES = Resources(cores=2)


def build_insert(iteration_count):
    return (
        f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {iteration_count}) "
        "INSERT INTO t SELECT max(i) FROM n"
    )


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)", "CREATE TABLE other (value)")
    group = cluster.wait_for_group("app")
    [router] = [server for server in cluster.servers.values() if server not in group]

    def measure_seconds(sql):
        start = time.monotonic()
        cluster.execute_sql("app", sql, via=group[0])
        return time.monotonic() - start

    calibration_seconds = min(measure_seconds(build_insert(3_000_000)) for _ in range(2))
    # Each statement takes about 1 s until the deadline, and no time after it, so the CPU's load may change meanwhile.
    limit = f"(SELECT iif(unixepoch() < {time.time() + 25}, {int(3_000_000 / calibration_seconds)}, 1))"
    statements = ["BEGIN", *[build_insert(limit)] * 200, "COMMIT"]
    early_durations, late_durations = [], []
    with ThreadPoolExecutor(1) as pool:
        transaction = pool.submit(cluster.execute_sql, "app", *statements, via=router)
        time.sleep(0.5)
        if not is_control:
            router.process.terminate()
        signal_time = time.monotonic()
        while not transaction.done():
            durations = early_durations if time.monotonic() - signal_time < 12 else late_durations
            durations.append(measure_seconds("SELECT count(*) FROM other"))
            time.sleep(0.05)
    transaction.result()
    early_ms, late_ms = (round(statistics.median(values) * 1000) for values in (early_durations, late_durations))
    summary = (
        f"a median read of {early_ms} ms in the first 12 s, and of {late_ms} ms in {len(late_durations)} later reads"
    )
    if late_ms > 200:
        raise BugFound(f"expected no delay while the router is alive and reachable; got {summary}")
    return summary


run_case(run_scenario)
