"""A failed schema change overwrites changes(), if a full-text table has pending terms.

The reset of the stream's schema flushes those terms, and the nested statements of the flush set the counter.
`--control` leaves the failing statement out.
"""

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import run_pipeline

CASES = [Case(bug=442)]


def check_change_count(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "0-1", "--no-fsync")
    cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE users(email)", "CREATE VIRTUAL TABLE documents USING fts4(body)")
    stream = cluster.open_stream("app")
    stream.execute_sql(
        "BEGIN", "INSERT INTO documents VALUES ('first')", "INSERT INTO users VALUES ('a'), ('b'), ('c')"
    )
    if not is_control:
        assert run_pipeline(stream, "ALTER TABLE users ADD COLUMN email") == ["SQLITE_ERROR"]
    if (rows := stream.execute_sql("SELECT changes()")) != [(3,)]:
        raise BugFound(f"changes() returned {rows}, expected [(3,)]")
    return "changes() is 3"


run_case(check_change_count)
