"""A deferred transaction commits on a stale read, because the read is repeated under a pragma that was set after it.

`--control` omits the pragma, and gets SQLITE_BUSY.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=243)]

COUNT_SQL = "SELECT count(*) FROM account WHERE name LIKE 'ann'"


def check_conflict(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE account (name)")
    first_stream, second_stream = cluster.open_stream("acme"), cluster.open_stream("acme")
    for stream in (first_stream, second_stream):
        assert stream.execute_sql("BEGIN", COUNT_SQL) == [(0,)]
    second_stream.execute_sql("INSERT INTO account VALUES ('Ann')", "COMMIT")
    if not is_control:
        first_stream.execute_sql("PRAGMA case_sensitive_like = ON")
    try:
        first_stream.execute_sql("INSERT INTO account VALUES ('ann')", "COMMIT")
    except RequestError as error:
        assert error.code == "SQLITE_BUSY", error
        return str(error)
    rows = cluster.execute_sql("acme", "SELECT name FROM account")
    raise BugFound(f"expected SQLITE_BUSY, but both transactions counted 0 rows and committed: {rows}")


run_case(check_conflict)
