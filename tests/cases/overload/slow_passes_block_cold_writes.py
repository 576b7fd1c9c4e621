"""On a tenant with holes, three slow queries block its point reads and writes that miss a page.

A tenant may have three threads of run-ahead, and each slow query's pass keeps one for seconds. A small request waits
for one before it fetches its page. `--control` sends two slow queries.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, import_database
from support.cold_tenant import build_series

CASES = [Case(bug=503)]
RESOURCES = Resources(seconds=60, cores=3)

MAX_SECONDS = 3
SMALL_STATEMENTS = {
    "read": "SELECT length(body) FROM accounts WHERE id = 5000",
    "write": "UPDATE accounts SET body = NULL WHERE id = 15000",
}


def send_slow_query(cluster: Cluster, index: int) -> None:
    stream = cluster.open_stream("app")
    stream.timeout = 0.5
    sql = f"""
        SELECT count(*) FROM documents{index} AS a, documents{index} AS b
        WHERE length(hex(randomblob(20000 + a.id + b.id))) > 0
    """
    with contextlib.suppress(RequestError):
        stream.execute_sql(sql, close=True)


def measure_statement(cluster: Cluster, sql: str) -> tuple[str, float]:
    started_at, result = time.monotonic(), "success"
    try:
        cluster.execute_sql("app", sql)
    except RequestError as error:
        result = error.code
    return result, round(time.monotonic() - started_at, 1)


def check_small_requests(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "app",
        "CREATE TABLE accounts(id INTEGER PRIMARY KEY, body)",
        f"{build_series(20_000)} INSERT INTO accounts SELECT i, randomblob(1000) FROM series",
        *[f"CREATE TABLE documents{index}(id INTEGER PRIMARY KEY, body TEXT)" for index in range(3)],
        *[
            f"{build_series(2000)} INSERT INTO documents{index} SELECT i, hex(randomblob(30)) FROM series"
            for index in range(3)
        ],
    )
    cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--fill-mb-per-s", 0.001)
    cluster.execute_sql("app", "PRAGMA user_version = 1")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda index: send_slow_query(cluster, index), range(2 if is_control else 3)))
        results = dict(zip(SMALL_STATEMENTS, pool.map(measure_statement, [cluster] * 2, SMALL_STATEMENTS.values())))
    if any(result != "success" or seconds > MAX_SECONDS for result, seconds in results.values()):
        raise BugFound(f"expected each within {MAX_SECONDS} s, got {results}")
    return f"got {results}"


run_case(check_small_requests)
