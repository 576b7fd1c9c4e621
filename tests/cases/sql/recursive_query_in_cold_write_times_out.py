"""On an incomplete tenant, a batch of an UPDATE and a short recursive query times out; each alone takes under a second.

Trigger: one pipeline updates 2,000 rows through an index, and then lists the 18 ancestors of a tree node.
The schema has a trigger. Run-ahead answers a missing tree page with a copy of a row, so the recursion never
ends there, each pass uses up its step budget, and the UPDATE waits for a pass at each miss.

Expected: about as many round trips as the dependency depth (docs/architecture.md, Misses), so a few seconds.
Control: the same two statements as two requests.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=79)]

ROWS = "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 200000)"
UPDATE = "UPDATE t SET body = 1 WHERE kind = 7"
ANCESTORS = (
    "WITH RECURSIVE u(i) AS (SELECT 150001 UNION ALL SELECT parent FROM tree, u WHERE id = i) SELECT count(*) FROM u"
)


def run_batch(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--worker-threads", 2, "--fill-mb-per-s", 0.001)
    cluster.call_admin("PUT", "tenants/seed")
    cluster.execute_sql(
        "seed",
        "CREATE TABLE tree(id INTEGER PRIMARY KEY, parent, body)",
        f"{ROWS} INSERT INTO tree SELECT x, nullif(x / 2, 0), randomblob(100) FROM c",
        "CREATE TABLE t(id INTEGER PRIMARY KEY, kind, body)",
        f"{ROWS} INSERT INTO t SELECT x, abs(random()) % 100, randomblob(300) FROM c",
        "CREATE INDEX t_kind ON t(kind)",
        "CREATE TABLE audit(x)",
        "CREATE TRIGGER tree_audit AFTER UPDATE ON tree BEGIN INSERT INTO audit VALUES (1); END",
    )
    cluster.call_admin("POST", "tenants/seed/snapshot")
    cluster.run_cli("fork", "seed", "acme", *cluster.store_flags)
    cluster.execute_sql("acme", "SELECT 1")
    time.sleep(1)
    started_at = time.monotonic()
    try:
        for statements in ([UPDATE], [ANCESTORS]) if is_control else ([UPDATE, ANCESTORS],):
            result = cluster.execute_sql("acme", *statements)
    except RequestError as error:
        result = error
    summary = f"{result} after {time.monotonic() - started_at:.1f} s"
    if time.monotonic() - started_at > 10:
        raise BugFound(f"expected a result within a few seconds, got {summary}")
    return summary


run_case(run_batch)
