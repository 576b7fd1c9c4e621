"""The replacements of json_patch and LIKE reach the statement timeout on input that SQLite's handle in a second.

Trigger: an UPDATE merges a 10 MB patch of three levels, with 100 members in each object, into an equal document.
With `--like`: a scan of 20 MB with a pattern of `%`, 500 underscores and a letter.
Expected: the statement succeeds, as on 2c31e40. `--control` uses a patch of 1 MB, or a pattern without underscores.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [
    Case(bug=154),
    Case(bug=154, flags="--like"),
]

COUNTER = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)"


def check_duration(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    if "--like" in sys.argv:
        body = "hex(randomblob(10000))"
        sql = f"SELECT count(*) FROM documents WHERE body LIKE '%{'_' * (0 if is_control else 500)}x'"
    else:
        body = "'v'"
        for member_count in (100, 100, 10 if is_control else 100):
            body = f"json((SELECT json_group_object('k' || i, {body}) FROM n WHERE i <= {member_count}))"
        sql = """UPDATE documents SET body = json_patch(body, replace(body, '"v"', '"w"'))"""
    cluster.execute_sql(
        "acme",
        "CREATE TABLE documents (body)",
        f"{COUNTER} INSERT INTO documents SELECT {body}" + " FROM n" * ("--like" in sys.argv),
    )
    started_at = time.monotonic()
    try:
        cluster.execute_sql("acme", sql)
    except RequestError as error:
        assert error.code == "SQLITE_INTERRUPT", error
        raise BugFound(f"expected success; got {error} after {time.monotonic() - started_at:.1f} s") from error
    return f"the statement took {time.monotonic() - started_at:.2f} s"


run_case(check_duration)
