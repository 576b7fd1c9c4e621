"""After a lost transaction, `sqlite3_total_changes` does not grow over an UPDATE that changes rows.

JDBC's `Statement.executeUpdate` returns that difference. `--control` rolls back before the idle timeout.
"""

import ctypes
import os
import time
from pathlib import Path

from harness import BINARY, BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=420)]

LIBRARY_PATH = os.environ.get("C_LIBRARY", str(Path(BINARY).with_name("libpagefill_sqlite3.so")))
IDLE_SECONDS = 6


def check_count(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    (server,) = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(version)", "INSERT INTO t VALUES (1)")
    library, handle = ctypes.CDLL(LIBRARY_PATH), ctypes.c_void_p()
    assert library.sqlite3_open(f"{server.url}/t/app/".encode(), ctypes.byref(handle)) == 0

    def execute_sql(sql: str) -> None:
        assert library.sqlite3_exec(handle, sql.encode(), None, None, None) == 0, sql

    def execute_update(sql: str) -> int:
        previous_count = library.sqlite3_total_changes(handle)
        execute_sql(sql)
        return library.sqlite3_total_changes(handle) - previous_count

    update_sql = "UPDATE t SET version = 2 WHERE version = 1"
    execute_sql("BEGIN")
    assert execute_update(update_sql) == 1
    if not is_control:
        time.sleep(IDLE_SECONDS)
    execute_sql("ROLLBACK")
    row_count = execute_update(update_sql)
    assert cluster.execute_sql("app", "SELECT version FROM t") == [(2,)]
    if row_count != 1:
        raise BugFound(f"expected the count 1 for an UPDATE that committed one row, got {row_count}")
    return "the count is 1"


run_case(check_count)
