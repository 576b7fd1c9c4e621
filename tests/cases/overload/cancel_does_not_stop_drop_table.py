"""`cancel` does not stop a DROP TABLE during a fill, which keeps the write lock until it has fetched the whole table.

`--control` cancels a CREATE INDEX on the same table instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS, import_database
from support.sql import generate_series, try_sql

CASES = [Case(bug=373, expected_failure="after `cancel`", intermittent="it measures a duration or a rate")]
RESOURCES = Resources(seconds=60)

MAX_CANCEL_SECONDS = 10


def check_cancel(cluster: Cluster, is_control: bool) -> str:
    # 100 MB at 3 MB/s stand in for 3 GB at 100 MB/s.
    cluster.start_store("--no-fsync", "--client-mb-per-s", 3)
    import_database(
        cluster,
        "app",
        "CREATE TABLE users(name)",
        "CREATE TABLE events(id INTEGER PRIMARY KEY, body)",
        f"{generate_series(100_000)} INSERT INTO events SELECT x, randomblob(1000) FROM series",
    )
    cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--fill-mb-per-s", 0.01)
    cluster.execute_sql("app", "SELECT * FROM users")
    sql = "CREATE INDEX events_by_body ON events(body)" if is_control else "DROP TABLE events"
    with ThreadPoolExecutor() as pool:
        statement = pool.submit(lambda: (try_sql(cluster, "app", sql), time.monotonic()))
        wait_until(lambda: cluster.call_admin("GET", "tenants/app")["schema_change"], "the statement to start")
        time.sleep(1)
        cancelled_at = time.monotonic()
        progress = cluster.call_admin("POST", "tenants/app/cancel")["schema_change"]
        write_result = try_sql(cluster, "app", "INSERT INTO users VALUES ('first')")
        result, ended_at = statement.result()
    summary = f"`{sql}` ended {ended_at - cancelled_at:.0f} s after `cancel` with {result!r}"
    if ended_at - cancelled_at > MAX_CANCEL_SECONDS + 2:
        raise BugFound(
            f"{summary}, expected at most {MAX_CANCEL_SECONDS} s; `cancel` returned success with {progress}, "
            f"and the next write got {write_result!r}"
        )
    return summary


run_case(check_cancel)
