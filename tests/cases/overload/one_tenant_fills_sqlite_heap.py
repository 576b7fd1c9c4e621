"""One tenant holds the whole SQLite heap, and another tenant's query fails with SQLITE_NOMEM.

Trigger: a running SELECT whose constants fill the heap, or with `--views` the temporary views of an idle stream.
`--control` holds half as much.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case
from support.sql import run_pipeline

CASES = [
    Case(bug=136),
    Case(bug=136, flags="--views"),
]

RESOURCES = Resources(cores=1)

ENDLESS_QUERY = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n"
OUT_OF_MEMORY = ["SQLITE_NOMEM"]


def check_heap(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", "--max-sqlite-heap-size", "128MB", "--statement-timeout", "5s")
    for tenant in ["acme", "other"]:
        cluster.call_admin("PUT", f"tenants/{tenant}")

    def run_query(tenant: str, sql: str) -> list:
        return run_pipeline(cluster.open_stream(tenant), sql, close=True)

    max_megabytes = 64 if is_control else 128
    with ThreadPoolExecutor() as executor:
        if "--views" in sys.argv:
            stream = cluster.open_stream("acme")
            for megabytes in range(max_megabytes):
                sql = f"CREATE TEMP VIEW v{megabytes} AS SELECT 1 WHERE '{'x' * 1_000_000}'"
                if run_pipeline(stream, sql) == OUT_OF_MEMORY:
                    break
            stream.execute_sql("SELECT * FROM v0")
        else:
            for megabytes in range(max_megabytes, 0, -2):
                sql = f"SELECT {'randomblob(1000000), ' * megabytes} ({ENDLESS_QUERY})"
                try:
                    assert executor.submit(run_query, "acme", sql).result(timeout=3) == OUT_OF_MEMORY
                except TimeoutError:
                    break
        result = run_query("other", "SELECT length(randomblob(12000000))")
    summary = f"beside a tenant that holds {megabytes} of 128 MB, a query that needs 12 MB returned {result}"
    if result == OUT_OF_MEMORY:
        raise BugFound(summary)
    return summary


run_case(check_heap)
