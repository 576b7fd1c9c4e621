"""A slow write that misses a page keeps the write lock far beyond its tenant's `statement_timeout` of 1 s.

Its miss starts a pass of run-ahead on the same thread. That pass obeys only the server's timeout and its own step
budget, and meanwhile nothing takes the lock away. Another client's write fails after 8 s. `--control` reads the table
first, so that the write misses no page.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, Stream, run_case
from support.cluster import SMALL_SERVER_FLAGS, import_database
from support.cold_tenant import build_series

CASES = [Case(bug=489)]
RESOURCES = Resources(seconds=60, cores=1.5)

MAX_SECONDS = 4
SLOW_WRITE_SQL = """
    INSERT INTO log SELECT count(*) FROM documents AS a, documents AS b
    WHERE length(hex(randomblob(20000 + a.id + b.id))) > 0
"""


def run_statement(stream: Stream, sql: str, delay_seconds: float = 0) -> tuple[str, float]:
    """Return the error code or `success`, and the duration."""
    time.sleep(delay_seconds)
    started_at, result = time.monotonic(), "success"
    try:
        stream.execute_sql(sql, "COMMIT" if stream.baton else "SELECT 1", close=True)
    except RequestError as error:
        result = error.code
    return result, time.monotonic() - started_at


def check_timeout(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "app",
        "CREATE TABLE log(value)",
        "CREATE TABLE documents(id INTEGER PRIMARY KEY, body TEXT)",
        "CREATE TABLE padding(body)",
        f"{build_series(20_000)} INSERT INTO padding SELECT randomblob(1000) FROM series",
        f"{build_series(2000)} INSERT INTO documents SELECT i, hex(randomblob(30)) FROM series",
    )
    cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--fill-mb-per-s", 0.001)
    cluster.call_admin("PATCH", "tenants/app", {"statement_timeout": "1s"})
    if is_control:
        cluster.execute_sql("app", "SELECT sum(length(body)) FROM documents")
    stream = cluster.open_stream("app")
    stream.execute_sql("BEGIN IMMEDIATE", "INSERT INTO log VALUES (1)")
    with ThreadPoolExecutor() as pool:
        other_write = pool.submit(run_statement, cluster.open_stream("app"), "INSERT INTO log VALUES (2)", 0.5)
        result, seconds = run_statement(stream, SLOW_WRITE_SQL)
    summary = f"got {result} after {seconds:.1f} s, and another client's write got {other_write.result()[0]}"
    if result != "SQLITE_INTERRUPT" or seconds > MAX_SECONDS:
        raise BugFound(f"expected SQLITE_INTERRUPT within {MAX_SECONDS} s, {summary}")
    return summary


run_case(check_timeout)
