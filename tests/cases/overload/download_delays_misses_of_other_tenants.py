"""While a server serves `GET /admin/v1/tenants/TENANT/database`, other tenants' misses and commits take a second.

The download keeps 128 reads of 1 MiB in flight on the server's link to the store, outside the window that protects misses.
The link has 1 Gbit/s. `--control` has the server read the same bytes as a fill.
"""

import statistics
import threading
import time
import urllib.request

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.cluster import SERVER_FLAGS, import_database
from support.cold_tenant import build_series

CASES = [Case(bug=375)]
RESOURCES = Resources(seconds=60, cores=1.5, memory_gib=3)

LINK_MB_PER_S = 125
LARGE_ROW_COUNT = 150_000  # 600 MB
COLD_ROW_COUNT = 20_000
MAX_MEDIAN_MS = 300


def check_latency(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--client-mb-per-s", LINK_MB_PER_S)
    for tenant, row_count in (("large", LARGE_ROW_COUNT), ("cold", COLD_ROW_COUNT)):
        import_database(
            cluster,
            tenant,
            "CREATE TABLE t(id INTEGER PRIMARY KEY, payload BLOB)",
            f"{build_series(row_count)} INSERT INTO t SELECT i, randomblob(3900) FROM series",
        )
    (server,) = cluster.start_servers(1, *SERVER_FLAGS, "--wal-size", "8MiB")
    cluster.execute_sql("cold", "CREATE TABLE log(value)")
    cluster.call_admin("POST", "tenants/cold/fill/pause")
    row_ids = iter(range(COLD_ROW_COUNT - 500, 0, -41))

    def measure_milliseconds(sql: str) -> float:
        started_at = time.monotonic()
        cluster.execute_sql("cold", sql)
        return (time.monotonic() - started_at) * 1000

    def measure_miss() -> float:
        return measure_milliseconds(f"SELECT length(payload) FROM t WHERE id = {next(row_ids)}")

    def read_large_tenant() -> None:
        if is_control:
            cluster.execute_sql("large", "PRAGMA user_version = 1")
            wait_until(lambda: cluster.call_admin("GET", "tenants/large")["missing_page_count"] == 0, "the fill", 60)
        else:
            with urllib.request.urlopen(f"{server.url}/admin/v1/tenants/large/database", timeout=60):
                pass

    idle_ms = statistics.median(measure_miss() for _ in range(20))
    reader = threading.Thread(target=read_large_tenant)
    reader.start()
    time.sleep(0.7)
    miss_times, commit_times = [], []
    while reader.is_alive() and len(miss_times) < 400:
        miss_times.append(measure_miss())
        commit_times.append(measure_milliseconds("INSERT INTO log VALUES (1)"))
    reader.join()
    miss_ms, commit_ms = statistics.median(miss_times), statistics.median(commit_times)
    summary = (
        f"median miss {miss_ms:.0f} ms (maximum {max(miss_times):.0f}, idle {idle_ms:.0f}), "
        f"median commit {commit_ms:.0f} ms, in {len(miss_times)} samples"
    )
    if miss_ms > MAX_MEDIAN_MS:
        raise BugFound(f"expected another tenant's misses under {MAX_MEDIAN_MS} ms during the download, got {summary}")
    return summary


run_case(check_latency)
