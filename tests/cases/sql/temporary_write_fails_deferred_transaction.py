"""After a write to a temporary table, an unrelated commit fails a deferred transaction's first write with SQLITE_BUSY.

`--control` fills the temporary table with CREATE TABLE ... AS, which `total_changes()` does not count.
"""

from harness import BugFound, Case, Cluster, run_case
from support.sql import run_pipeline

CASES = [Case(bug=134)]


def check_unrelated_commit(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE a (id)", "CREATE TABLE b (id)", "INSERT INTO a VALUES (1)")
    stream = cluster.open_stream("acme")
    if is_control:
        stream.execute_sql("BEGIN", "CREATE TEMP TABLE scratch AS SELECT id FROM a")
    else:
        stream.execute_sql("BEGIN", "CREATE TEMP TABLE scratch (id)", "INSERT INTO scratch SELECT id FROM a")
    cluster.execute_sql("acme", "INSERT INTO b VALUES (1)")
    results = run_pipeline(stream, "DELETE FROM a WHERE id IN scratch", "COMMIT", close=True)
    if results != [[], []]:
        raise BugFound(f"expected a commit to another table not to fail the write; got {results}")
    return "committed"


run_case(check_unrelated_commit)
