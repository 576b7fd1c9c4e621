"""A statement that once ran under `defer_foreign_keys` skips ON DELETE RESTRICT on its stream after the flag has cleared.

`--control` adds a comment to the second statement, so that it is not taken from the server's statement cache.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=236)]

REPLACE_SQL = "REPLACE INTO parent VALUES (1, random())"


def check_restriction(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    stream = cluster.open_stream("acme")
    stream.execute_sql(
        "CREATE TABLE parent (id INTEGER PRIMARY KEY, value)",
        "CREATE TABLE child (parent_id REFERENCES parent ON DELETE RESTRICT)",
        "INSERT INTO parent VALUES (1, 0)",
        "INSERT INTO child VALUES (1)",
    )
    stream.execute_sql("BEGIN", "PRAGMA defer_foreign_keys = ON", REPLACE_SQL, "COMMIT")
    try:
        stream.execute_sql(REPLACE_SQL.replace("INTO", "/**/ INTO") if is_control else REPLACE_SQL)
    except RequestError as error:
        assert error.code == "SQLITE_CONSTRAINT", error
        return str(error)
    flag = stream.execute_sql("PRAGMA defer_foreign_keys")
    raise BugFound(f"expected SQLITE_CONSTRAINT, got success with defer_foreign_keys = {flag}")


run_case(check_restriction)
