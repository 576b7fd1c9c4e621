"""`PRAGMA quick_check` in a transaction that is over its quota reports corruption and silently ends the transaction.

Trigger: a transaction's dirty pages almost fill SQLite's cache and exceed the size quota. The pragma's reads make
SQLite spill a page, which fails with SQLITE_FULL. The pragma turns that into a finding and succeeds, although a nested
statement of FTS4 has rolled the transaction back. The script tries a range of sizes, as the window is a few pages.

Expected: the pragma fails or returns ok, and an INSERT before the final ROLLBACK is never committed.
The control has no quota.
"""

from harness import BugFound, Case, Cluster, run_case
from support.sql import run_pipeline

CASES = [Case(bug=16)]

NUMBERS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30000)"


def check_transaction(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    ((page_count,),) = cluster.execute_sql(
        "acme",
        "CREATE TABLE files(body)",
        "CREATE TABLE log(size)",
        "CREATE VIRTUAL TABLE search USING fts4(body)",
        f"{NUMBERS} INSERT INTO search SELECT hex(randomblob(60)) FROM n",
        "PRAGMA page_count",
    )
    if not is_control:
        cluster.call_admin("PATCH", "tenants/acme", {"size_quota": page_count * 4096 + 100_000})
    for size in range(1_820_000, 1_900_000, 4_000):
        statements = [
            "BEGIN",
            f"INSERT INTO files VALUES (zeroblob({size}))",
            "PRAGMA quick_check(search)",
            f"INSERT INTO log VALUES ({size})",
            "ROLLBACK",
        ]
        results = run_pipeline(cluster.open_stream("acme"), *statements, close=True)
        if rows := cluster.execute_sql("acme", "SELECT * FROM log"):
            raise BugFound(
                f"expected no row after ROLLBACK, got {rows}; results {[result or 'ok' for result in results]}"
            )
    return "no row was committed"


run_case(check_transaction)
