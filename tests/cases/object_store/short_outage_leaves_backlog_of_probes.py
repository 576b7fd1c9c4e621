"""After a store outage of 10 s, servers keep a bucket's read limit saturated for minutes, and requests fail again.

Trigger: 6 servers, 150 open tenants, 700 point requests a second (10% writes), and a bucket limit of 300
reads a second, of which this load needs about 20. The store is down for 10 s. Each read of that time queues a
log probe, and all of them are still sent afterwards, although their requests were answered long ago.

Expected: reads and writes recover when the store does (docs/guarantees.md), so none fails from 20 s afterwards.
Control: the same outage without a read limit. (Without the outage, the first 10 s show no failure.)
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import STORE_URL, BugFound, Case, Cluster, Resources, run_case, send_request
from support.load import Load

CASES = [Case(bug=59)]

RESOURCES = Resources(seconds=160, cores=2, memory_gib=2)


def count_throttled_requests() -> int:
    return send_request("GET", f"{STORE_URL}/_stats")[1]["throttled_count"]


def interrupt_store(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--bucket-reads-per-s", 0 if is_control else 300)
    cluster.start_servers(6, "--worker-threads", 2)
    tenants = [f"t{index}" for index in range(150)]

    def create_tenant(tenant: str) -> None:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t(id INTEGER PRIMARY KEY, n)", "INSERT INTO t VALUES (1, 0)")

    with ThreadPoolExecutor(24) as pool:
        list(pool.map(create_tenant, tenants))
    load = Load(cluster, tenants, 700, write_share=0.1, row_count=1, max_in_flight=12000)
    time.sleep(10)
    assert set(load.count_results(5)) == {"ok"}, load.count_results(5)
    cluster.set_store_faults({"kind": "down"})
    time.sleep(10)
    cluster.set_store_faults()
    time.sleep(90)
    previous_count = count_throttled_requests()
    time.sleep(10)
    throttled_rate, results = (count_throttled_requests() - previous_count) // 10, load.count_results(80)
    summary = f"results from 20 to 100 s after the outage: {dict(results)}; {throttled_rate} throttled requests a second at the end"
    if set(results) != {"ok"}:
        raise BugFound(f"expected no failure; {summary}")
    return summary


run_case(interrupt_store)
