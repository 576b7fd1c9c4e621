"""A write that reads only local pages is interrupted after about half of its tenant's `statement_timeout`.

Trigger: a failover has left the tenant with missing pages in another table. A stream's first write then
runs in a pass of run-ahead, whose time is deducted from the timeout although the pass finds nothing to fetch.

Expected (docs/sql.md, Limits; CHANGELOG.md deducts only "the time to fetch a request's pages"): a statement that takes
60% of the timeout succeeds. `--control` lets the fill finish first.
"""

import statistics
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, Server, run_case, wait_until
from support.cluster import import_database
from support.cold_tenant import build_series, fail_over_tenant

CASES = [Case(bug=536, excluded="its result depends on the load of the machine")]

RESOURCES = Resources(seconds=60, cores=0.6)

TARGET_SECONDS = 0.18
TIMEOUT_MS = 300
ATTEMPT_COUNT = 20


def build_work(row_count: int) -> str:
    return f"{build_series(row_count)} SELECT total(length(hex(zeroblob(20000 + i)))) FROM series"


def measure_read(cluster: Cluster, server: Server, row_count: int) -> float:
    """Return the seconds of the work as a read, which has no pass of run-ahead unless it misses a page."""
    started_at = time.monotonic()
    cluster.execute_sql("app", build_work(row_count), via=server)
    return time.monotonic() - started_at


def is_interrupted(cluster: Cluster, server: Server, sql: str) -> bool:
    stream = cluster.open_stream("app", server)
    stream.execute_sql("BEGIN")
    try:
        stream.execute_sql(sql, "COMMIT", close=True)
    except RequestError as error:
        assert error.code == "SQLITE_INTERRUPT", error
        return True
    return False


def check_write(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    import_database(
        cluster,
        "app",
        "CREATE TABLE totals(value)",
        "CREATE TABLE archive(value)",
        f"{build_series(20000)} INSERT INTO archive SELECT randomblob(900) FROM series",
    )
    server = fail_over_tenant(cluster, "app")
    if is_control:
        wait_until(lambda: cluster.call_admin("GET", "tenants/app", via=server)["missing_page_count"] == 0, "the fill")
    else:
        cluster.call_admin("POST", "tenants/app/fill/pause", via=server)
    cluster.execute_sql("app", "INSERT INTO totals VALUES (0)", via=server)
    row_count = 2000
    for _ in range(3):
        seconds = statistics.median(measure_read(cluster, server, row_count) for _ in range(5))
        row_count = int(row_count * TARGET_SECONDS / seconds)
    cluster.call_admin("PATCH", "tenants/app", {"statement_timeout": f"{TIMEOUT_MS}ms"}, via=server)
    write_count = read_count = 0
    for _ in range(ATTEMPT_COUNT):
        write_count += is_interrupted(cluster, server, f"INSERT INTO totals {build_work(row_count)}")
        read_count += is_interrupted(cluster, server, build_work(row_count))
    summary = f"{write_count} of {ATTEMPT_COUNT} writes were interrupted, and {read_count} reads with the same work"
    # The reads show how often the machine's load causes an interruption.
    if write_count - read_count > ATTEMPT_COUNT // 3:
        raise BugFound(f"expected {TARGET_SECONDS} s of work to fit statement_timeout {TIMEOUT_MS} ms, but {summary}")
    return summary


run_case(check_write)
