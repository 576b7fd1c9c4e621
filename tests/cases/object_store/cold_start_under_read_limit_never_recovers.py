"""After all servers restart without their disks, a light load keeps most tenants from ever opening under a read limit.

Trigger: 400 tenants of one row, 3 servers, and a bucket limit of 300 reads a second (the ratio of 7,300 tenants
to the 5,500 of an unsplit S3 bucket). Clients send 120 point requests a second, give up after 30 s and never
retry. On open tenants that load needs almost no store reads. Each request for a tenant that is still opening
starts another probe of 16 log slots, and none is shared, refused or cancelled.

Expected: the opens need about 35 reads each, so about 50 s, and the cluster has recovered within 120 s.
Control: the same restart, limit and load, but the load starts after one request for each tenant, 24 at a time.
`--drain` stops the load after the 120 s, and reports when the store falls idle.
"""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import STORE_URL, BugFound, Case, Cluster, Resources, run_case, send_request
from support.load import Load

CASES = [Case(bug=59)]

RESOURCES = Resources(seconds=100, cores=2)

TENANT_COUNT, READS_PER_SECOND, REQUESTS_PER_SECOND, TIMEOUT_SECONDS = 400, 300, 120, 120


def count_served_reads() -> int:
    statistics = send_request("GET", f"{STORE_URL}/_stats")[1]
    return statistics["get_count"] + statistics["list_count"] - statistics["throttled_count"]


def restart_cluster(cluster: Cluster, is_control: bool) -> str:
    store, tenants = cluster.start_store("--no-fsync"), [f"t{index}" for index in range(TENANT_COUNT)]
    servers = cluster.start_servers(3, "--worker-threads", 2)

    def create_tenant(tenant: str) -> None:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t(id INTEGER PRIMARY KEY, n)", "INSERT INTO t VALUES (1, 0)")

    with ThreadPoolExecutor(50) as pool:
        list(pool.map(create_tenant, tenants))
    time.sleep(4)
    for server in servers:
        server.process.kill()
    for server in servers:
        server.process.wait()
        shutil.rmtree(server.data_directory)
    store.terminate()
    store.wait()
    cluster.start_store("--no-fsync", "--bucket-reads-per-s", READS_PER_SECOND)
    cluster.start_servers(3, "--worker-threads", 2)
    started_at, success_shares = time.monotonic(), []
    if is_control:
        with ThreadPoolExecutor(24) as pool:
            list(pool.map(lambda tenant: cluster.execute_sql(tenant, "SELECT n FROM t"), tenants))
    load = Load(cluster, tenants, REQUESTS_PER_SECOND, row_count=1, max_in_flight=6000)
    while time.monotonic() - started_at < TIMEOUT_SECONDS:
        time.sleep(10)
        results = load.count_results(10)
        success_shares.append(round(results["ok"] / (10 * REQUESTS_PER_SECOND), 2))
        if success_shares[-1] > 0.95 and len(results) == 1:
            return f"recovered after {time.monotonic() - started_at:.0f} s and {count_served_reads()} reads"
    load.stop()
    summary = f"share of requests that succeeded in each 10 s: {success_shares}; {count_served_reads()} reads served; {dict(results)}"
    if "--drain" in sys.argv:
        stopped_at, previous_count = time.monotonic(), 0
        while (
            read_count := count_served_reads()
        ) - previous_count > 5 * READS_PER_SECOND and time.monotonic() - stopped_at < 400:
            previous_count = read_count
            time.sleep(10)
        summary += f"; without any load, the store stayed at its limit for {time.monotonic() - stopped_at:.0f} s (at most 400 observed)"
    raise BugFound(f"expected recovery within {TIMEOUT_SECONDS} s; {summary}")


run_case(restart_cluster)
