"""After one interrupted read outside a transaction, a connection with a temporary table fails every statement.

Go's context deadlines call `sqlite3_interrupt`, and dropping a Rust future has the same effect. The client settles the
cancelled request concurrently with the next query, so either can arrive first. `--control` has a short read.
"""

import threading

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database
from support.tenant import start_tenant

CASES = [Case(bug=408)]

QUERY = (
    "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT {}) SELECT count(*) FROM numbers"
)


def check_connection(cluster: Cluster, is_control: bool) -> str:
    database = Database(start_tenant(cluster, "CREATE TABLE orders (id)"))
    assert database.try_script("CREATE TEMP TABLE selection (id)") == 0
    if not is_control:
        threading.Timer(0.5, database.library.sqlite3_interrupt, [database.handle]).start()
    database.step_statement(QUERY.format(1 if is_control else 10**9))
    if code := database.try_script("SELECT * FROM orders, selection"):
        raise BugFound(f"expected the next query to succeed, got {code}: {database.get_error_message()}")
    return "the connection is usable"


run_case(check_connection)
