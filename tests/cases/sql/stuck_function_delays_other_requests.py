"""A call that no timeout stops keeps the write lock, and the commit that precedes it in its request stays undurable.

Trigger: one request has an INSERT, a json_extract() with 999 paths into 2 million elements, and another INSERT.
Expected: others read the first row and write while the call runs, and the second INSERT is refused.
`--answer` also expects the call to end soon after the timeout of 1 s. `--control` uses one path.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from sql_support import run_pipeline

from harness import BugFound, Cluster, RequestError, run_case, wait_until

MAX_SECONDS = 8


def check_other_requests(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", "--statement-timeout", "1s")
    cluster.call_admin("PUT", "tenants/acme")
    element_count = 7_000_000 if "--answer" in sys.argv else 2_000_000
    array = f"'[' || replace(printf('%.*c', {element_count}, 'a'), 'a', '1,') || '1]'"
    cluster.execute_sql("acme", "CREATE TABLE t (x)", f"CREATE TABLE documents AS SELECT {array} AS body")
    wait_until(lambda: cluster.call_admin("GET", "tenants/acme")["missing_page_count"] == 0, "the fill")
    paths = ", ".join(["'$[#-1]'"] * (1 if is_control else 999))
    query = f"SELECT length(json_extract(body, {paths})) FROM documents"
    stream = cluster.open_stream("acme")
    if "--answer" in sys.argv:
        stream.timeout = MAX_SECONDS
        try:
            return f"the call returned {run_pipeline(stream, query, close=True)[0]}"
        except RequestError as error:
            raise BugFound(f"expected json_extract to end within {MAX_SECONDS} s; got {error.code}") from error
    stream.timeout = 300
    with ThreadPoolExecutor() as executor:
        statements = ["INSERT INTO t VALUES (1)", query, "INSERT INTO t VALUES (4)"]
        request = executor.submit(run_pipeline, stream, *statements, close=True)
        time.sleep(0.5)
        started_at = time.monotonic()
        cluster.execute_sql("acme", "SELECT sum(x) FROM t")
        cluster.execute_sql("acme", "INSERT INTO t VALUES (2)")
        duration = round(time.monotonic() - started_at, 1)
    results, [(total,)] = request.result(), cluster.execute_sql("acme", "SELECT sum(x) FROM t")
    summary = f"the others took {duration} s; the request returned {results}; the sum is {total}"
    if duration > 4 or total != (7 if is_control else 3):
        raise BugFound(f"expected a read and a write within 4 s, and only the first INSERT; {summary}")
    return summary


run_case(check_other_requests)
