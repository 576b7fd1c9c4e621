"""A query into a temporary table holds the tenant's write lock, so other clients' writes fail.

`--control` runs the same query without the table. With `--read-only`, a `mode=ro` connection of the C library holds
the lock after `BEGIN IMMEDIATE`, and `--control` uses a plain `BEGIN`. On a file in WAL mode, neither delays a writer.
`--insert` fills the table with INSERT.
"""

import ctypes
import os
import sys
import threading
import time
from pathlib import Path

from harness import BINARY, BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SMALL_SERVER_FLAGS

CASES = [
    Case(bug=423),
    Case(bug=423, flags="--read-only"),
    Case(bug=423, flags="--insert"),
]

LIBRARY_PATH = os.environ.get("C_LIBRARY", str(Path(BINARY).with_name("libpagefill_sqlite3.so")))
# It runs until the case ends, or until the statement timeout.
SLOW_QUERY = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT max(n) FROM numbers"
MAX_WRITE_SECONDS = 4


def check_write(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    (server,) = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    if "--read-only" in sys.argv:
        url_query, sql = "?mode=ro", f"BEGIN {'' if is_control else 'IMMEDIATE'}; {SLOW_QUERY}"
    elif "--insert" in sys.argv and not is_control:
        url_query, sql = "", f"CREATE TEMP TABLE report(n); INSERT INTO report {SLOW_QUERY}"
    else:
        url_query, sql = "", SLOW_QUERY if is_control else f"CREATE TEMP TABLE report AS {SLOW_QUERY}"
    library, handle = ctypes.CDLL(LIBRARY_PATH), ctypes.c_void_p()
    assert library.sqlite3_open(f"{server.url}/t/app/{url_query}".encode(), ctypes.byref(handle)) == 0
    reader = threading.Thread(target=library.sqlite3_exec, args=(handle, sql.encode(), None, None, None), daemon=True)
    reader.start()
    time.sleep(1)
    assert reader.is_alive(), "the query has ended"
    started_at = time.monotonic()
    try:
        cluster.execute_sql("app", "INSERT INTO t VALUES (1)")
    except RequestError as error:
        raise BugFound(f"expected a commit, got {error} after {time.monotonic() - started_at:.1f} s") from error
    if (write_seconds := time.monotonic() - started_at) > MAX_WRITE_SECONDS:
        raise BugFound(f"expected a commit within {MAX_WRITE_SECONDS} s, got one after {write_seconds:.1f} s")
    return "the write did not wait"


run_case(check_write)
