"""After an acknowledged ANALYZE, new streams still plan with the earlier statistics, and a lookup stays a long scan.

A new SQLite connection reads the current statistics. Here a new stream gets a pooled connection, and only the one
that ran ANALYZE has them. `--control` also changes the schema, which makes each connection read them.
"""

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import generate_series

CASES = [Case(bug=295, expected_failure=".")]

STREAM_COUNT = 4
PLAN_SQL = "EXPLAIN QUERY PLAN SELECT * FROM jobs WHERE state = 1 AND owner = 5"


def list_used_indexes(cluster: Cluster) -> list[str]:
    """Return the index that each of several new streams uses. Their transactions overlap, as under load."""
    streams = [cluster.open_stream("app") for _ in range(STREAM_COUNT)]
    plans = [stream.execute_sql("BEGIN", PLAN_SQL)[0][3] for stream in streams]
    for stream in streams:
        stream.execute_sql("ROLLBACK", close=True)
    return [plan.split()[4] for plan in plans]


def check_plans(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "0-1", "--no-fsync")
    cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--disable", "inline")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql(
        "app",
        "CREATE TABLE jobs(state, owner, payload)",
        "CREATE INDEX jobs_state ON jobs(state)",
        "CREATE INDEX jobs_owner ON jobs(owner)",
        f"{generate_series(100)} INSERT INTO jobs SELECT x, 5, '' FROM series",
        "ANALYZE",
    )
    assert set(list_used_indexes(cluster)) == {"jobs_state"}
    cluster.execute_sql("app", f"{generate_series(200_000)} INSERT INTO jobs SELECT 1, x, '' FROM series")
    cluster.execute_sql("app", "ANALYZE", *(["CREATE TABLE unused(id)"] if is_control else []))
    indexes = [list_used_indexes(cluster) for _ in range(50)][-1]
    if set(indexes) != {"jobs_owner"}:
        raise BugFound(
            f"200 streams after ANALYZE, new streams use the indexes {indexes}, expected jobs_owner; "
            "jobs_state matches 200,001 rows, and jobs_owner 101"
        )
    return "every new stream uses the current statistics"


run_case(check_plans)
