"""While the owner cannot connect to one router, the requests of clients of healthy servers slow down and fail.

For 20 s, one client writes through that router. On the owner itself, one client reads, one writes, and one runs
transactions of 15 statements. `--control` omits the cut.
"""

import statistics
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=237)]


def measure_calls(call):
    durations, errors, deadline = [], Counter(), time.monotonic() + 20
    while (start := time.monotonic()) < deadline:
        try:
            call()
        except RequestError as error:
            errors[str(error)[:90]] += 1
        durations.append(round((time.monotonic() - start) * 1000))
        time.sleep(0.02)
    return {
        "count": len(durations),
        "median_ms": statistics.median(durations),
        "max_ms": max(durations),
        "errors": dict(errors),
    }


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)", "CREATE TABLE other (value)")
    group = cluster.wait_for_group("app")
    owner = group[0]
    [router] = [server for server in cluster.servers.values() if server not in group]
    if not is_control:
        cluster.cut_link(owner, router)

    def run_transaction():
        stream = cluster.open_stream("app", owner)
        for sql in ["BEGIN IMMEDIATE", *["INSERT INTO t VALUES (1)"] * 15]:
            stream.execute_sql(sql)
        stream.execute_sql("COMMIT", close=True)

    calls = {
        "forwarded writes": lambda: cluster.execute_sql("app", "INSERT INTO t VALUES (2)", via=router),
        "reads": lambda: cluster.execute_sql("app", "SELECT count(*) FROM other", via=owner),
        "writes": lambda: cluster.execute_sql("app", "INSERT INTO t VALUES (3)", via=owner),
        "transactions": run_transaction,
    }
    with ThreadPoolExecutor(4) as pool:
        results = dict(zip(calls, pool.map(measure_calls, calls.values())))
    if any(result["errors"] for result in results.values()) or results["reads"]["median_ms"] > 200:
        raise BugFound(f"expected no failed request, and a median read within 200 ms; got {results}")
    return str(results)


run_case(run_scenario)
