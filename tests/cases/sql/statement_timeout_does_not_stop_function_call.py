"""A statement that is inside one SQL function call ignores --statement-timeout and keeps the write lock.

Trigger: an UPDATE whose WHERE clause has one `instr()` call on texts of 16 MB and 8 MB (120 bytes of SQL).
`LIKE`, `replace()` and `trim()` do the same. The call takes hours.

Expected: SQLITE_INTERRUPT after 30 s (docs/sql.md, Limits), after which the tenant takes writes again.
Control: an endless recursive query in the same place, which is interrupted after 30 s.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.processes import get_cpu_seconds

CASES = [Case(bug=52)]

SLOW_CALL = "instr(printf('%.*c', 16000000, 'a'), printf('%.*c', 8000000, 'a') || 'b')"
ENDLESS_QUERY = "(WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c) SELECT max(x) FROM c)"
OBSERVATION_SECONDS = 120


def run_statement(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", 2)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(x)", "INSERT INTO t VALUES (1)")
    owner = cluster.wait_for_group("acme")[0]
    stream, started_at = cluster.open_stream("acme"), time.monotonic()
    stream.timeout = 40
    try:
        stream.execute_sql(f"UPDATE t SET x = 2 WHERE {ENDLESS_QUERY if is_control else SLOW_CALL}", close=True)
    except RequestError as error:
        print(f"the statement: {error} after {time.monotonic() - started_at:.0f} s", flush=True)
    while True:
        try:
            cluster.execute_sql("acme", "INSERT INTO t VALUES (3)")
            return f"a write succeeded after {time.monotonic() - started_at:.0f} s"
        except RequestError as error:
            if (elapsed := time.monotonic() - started_at) > OBSERVATION_SECONDS:
                try:
                    deletion = cluster.call_admin("DELETE", "tenants/acme") or "succeeded"
                except RequestError as deletion_error:
                    deletion = deletion_error
                raise BugFound(
                    f"expected SQLITE_INTERRUPT after 30 s; after {elapsed:.0f} s the owner has used "
                    f"{get_cpu_seconds(owner):.0f} s of CPU and every write fails with {error}; "
                    f"deleting the tenant: {deletion}"
                ) from error


run_case(run_statement)
