"""A `sqlite3_interrupt` while no statement runs interrupts a later `sqlite3_exec`, and loses its transaction.

SQLite documents such a call as a no-op. `--control` omits the call.
"""

from typing import Any

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database, SqliteError
from support.tenant import start_tenant

CASES = [Case(bug=410)]

# It takes longer than the library's polling interval of 20 ms.
SLOW_INSERT = """WITH RECURSIVE numbers (value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM numbers LIMIT 2000000)
                 INSERT INTO totals SELECT sum(value) FROM numbers"""


def run_transactions(name: Any, is_control: bool) -> list[str]:
    database, outcomes = Database(name), []
    database.execute_script("CREATE TABLE totals (value)")
    if not is_control:
        database.library.sqlite3_interrupt(database.handle)
    for _ in range(3):
        try:
            for sql in ("BEGIN", SLOW_INSERT, "COMMIT"):
                database.execute_script(sql)
            outcomes.append("committed")
        except SqliteError as error:
            outcomes.append(str(error))
            database.execute_script("ROLLBACK")
    return outcomes


def check_interrupt(cluster: Cluster, is_control: bool) -> str:
    names = (cluster.directory / "local.db", start_tenant(cluster))
    expected, actual = (run_transactions(name, is_control) for name in names)
    if actual != expected:
        raise BugFound(f"a file gives {expected}, and the tenant gives {actual}")
    return "every transaction has committed"


run_case(check_interrupt)
