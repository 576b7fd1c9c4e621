"""`PRAGMA temp.user_version` stays on the pooled connection, and a new stream reads it.

`--control` also creates a temporary table, which keeps the connection out of the pool.
"""

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=109)]


def check_new_stream(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    server = cluster.start_servers(1)[0]
    cluster.run_cli("create", "acme", "--url", server.url)
    cluster.execute_sql("acme", "CREATE TABLE t (x)")
    cluster.execute_sql("acme", "PRAGMA temp.user_version = 4", *["CREATE TEMP TABLE u (x)"] * is_control)
    if (rows := cluster.execute_sql("acme", "PRAGMA temp.user_version")) != [(0,)]:
        raise BugFound(f"expected temp.user_version 0 on a new stream, got {rows}")
    return "temp.user_version is 0"


run_case(check_new_stream)
