"""With an authorizer, one interrupted query outside a transaction fails every later statement with `STATE_LOST`.

The connection has a temporary table. With `--deferral` it has a pending `defer_foreign_keys` instead of the
authorizer. `--control` has neither.
"""

import ctypes
import sys
import threading

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database, SqliteError
from support.tenant import start_tenant

CASES = [Case(bug=524), Case(bug=524, flags="--deferral")]

SQLITE_INTERRUPT = 9
# Only a query that reads the tenant has a guard.
SLOW_QUERY = """WITH RECURSIVE numbers(n) AS (SELECT count(*) FROM sqlite_schema UNION ALL SELECT n + 1 FROM numbers)
    SELECT max(n) FROM numbers"""
AUTHORIZER = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int, *[ctypes.c_char_p] * 4)(lambda *_: 0)


def check_table(cluster: Cluster, is_control: bool) -> str:
    database = Database(start_tenant(cluster))
    database.execute_script("CREATE TEMP TABLE report(id)")
    if not is_control and "--deferral" in sys.argv:
        database.execute_script("PRAGMA defer_foreign_keys = ON")
    elif not is_control:
        database.library.sqlite3_set_authorizer(database.handle, AUTHORIZER, None)
    threading.Timer(2, database.library.sqlite3_interrupt, [database.handle]).start()
    assert (code := database.step_statement(SLOW_QUERY)) == SQLITE_INTERRUPT, code
    try:
        return str(database.query_rows("SELECT count(*) FROM report"))
    except SqliteError as error:
        raise BugFound(f"expected the temporary table after an interrupted query, got {error}") from error


run_case(check_table)
