"""`sqlite3_interrupt` does not stop a read that `sqlite3_exec` runs without a callback.

The read runs until the statement timeout, 5 s here and 30 s by default. `--transaction` interrupts a script of two
writes inside a transaction instead. `--control` runs the slow statement through `sqlite3_step`.
"""

import sys
import threading
import time

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database
from support.tenant import start_tenant

CASES = [
    Case(bug=467),
    Case(bug=467, flags="--transaction"),
]

SQLITE_INTERRUPT = 9
QUERY = "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT count(*) FROM numbers"


def check_interrupt(cluster: Cluster, is_control: bool) -> str:
    database = Database(start_tenant(cluster, "CREATE TABLE orders (id)"))
    cluster.call_admin("PATCH", "tenants/app", {"statement_timeout": "5s"})
    sql = QUERY
    if "--transaction" in sys.argv:
        database.execute_script("BEGIN")
        sql = f"INSERT INTO orders {QUERY}; DELETE FROM orders"
    threading.Timer(0.5, database.library.sqlite3_interrupt, [database.handle]).start()
    start_time = time.monotonic()
    code = database.step_statement(sql) if is_control else database.try_script(sql)
    elapsed_seconds = time.monotonic() - start_time
    if code != SQLITE_INTERRUPT or elapsed_seconds > 4:
        raise BugFound(
            f"expected SQLITE_INTERRUPT soon after the interrupt at 0.5 s, got code {code} after "
            f"{elapsed_seconds:.1f} s: {database.get_error_message()}"
        )
    return f"the statement stopped after {elapsed_seconds:.1f} s"


run_case(check_interrupt)
