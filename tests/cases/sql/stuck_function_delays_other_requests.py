"""A call that outlasts the timeout keeps the write lock, and the commit that precedes it in its request stays undurable.

Trigger: one request has an INSERT, an FTS4 matchinfo() with 300 phrases on a large row, and another INSERT.
Expected: others read the first row and write within 4 s, the call is interrupted, and both INSERTs commit.
`--answer` also expects the call to end soon after the timeout of 1 s. `--control` uses one phrase or path.
`--answer --json` calls json_extract() with 999 paths into 7 million elements instead.
"""

import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.sql import run_pipeline

CASES = [
    Case(bug=52),
    Case(bug=52, flags="--answer"),
    Case(bug=52, flags="--answer --json"),
]

RESOURCES = Resources(cores=1)

MAX_SECONDS = 8


def check_other_requests(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", "--statement-timeout", "1s")
    if "--json" in sys.argv:
        array = "'[' || replace(printf('%.*c', 7000000, 'a'), 'a', '1,') || '1]'"
        setup = [f"CREATE TABLE documents AS SELECT {array} AS body"]
        paths = ", ".join(["'$[#-1]'"] * (1 if is_control else 999))
        query = f"SELECT length(json_extract(body, {paths})) FROM documents"
    else:
        body = "replace(printf('%.*c', 100000, 'a'), 'a', 'a ')"
        setup = ["CREATE VIRTUAL TABLE words USING fts4 (body)", f"INSERT INTO words VALUES ({body})"]
        phrases = " OR ".join(["a"] * (1 if is_control else 300))
        query = f"SELECT length(matchinfo(words, 's')) FROM words WHERE words MATCH '{phrases}'"
    # The server's timeout could interrupt these statements.
    connection = sqlite3.connect(path := cluster.directory / "source.sqlite")
    connection.executescript(";".join(["CREATE TABLE t (x)", *setup]))
    connection.close()
    cluster.run_cli("import", "acme", path, *cluster.store_flags)
    cluster.execute_sql("acme", "INSERT INTO t VALUES (0)")
    wait_until(lambda: cluster.call_admin("GET", "tenants/acme")["missing_page_count"] == 0, "the fill")
    stream = cluster.open_stream("acme")
    if "--answer" in sys.argv:
        stream.timeout = MAX_SECONDS
        try:
            return f"the call returned {run_pipeline(stream, query, close=True)[0]}"
        except RequestError as error:
            raise BugFound(f"expected the call to end within {MAX_SECONDS} s; got {error.code}") from error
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
    if duration > 4 or total != 7 or ("SQLITE_INTERRUPT" in str(results[1])) == is_control:
        raise BugFound(f"expected a read and a write within 4 s, an interrupt and both INSERTs; {summary}")
    return summary


run_case(check_other_requests)
