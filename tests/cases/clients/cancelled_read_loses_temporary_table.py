"""After one interrupted read outside a transaction, a connection with a temporary table fails every statement.

Go's context deadlines call `sqlite3_interrupt`, and dropping a Rust future has the same effect. docs/failover.md lists
only a failover, idleness and a failed request of a transaction as causes of `STATE_LOST`. `--control` has a short read.
"""

import threading

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database
from support.driver_programs import REPOSITORY_ROOT
from support.tenant import start_tenant

CASES = [Case(bug=408)]

PROMISE = "Temporary objects do not survive a failover, 60 s of idleness or a failed request of a transaction."
QUERY = (
    "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT {}) SELECT count(*) FROM numbers"
)


def check_connection(cluster: Cluster, is_control: bool) -> str:
    database = Database(start_tenant(cluster, "CREATE TABLE orders (id)"))
    assert database.try_script("CREATE TEMP TABLE selection (id)") == 0
    if not is_control:
        threading.Timer(0.5, database.library.sqlite3_interrupt, [database.handle]).start()
    database.step_statement(QUERY.format(1 if is_control else 10**9))
    code = database.try_script("SELECT * FROM orders")
    if code and PROMISE in (REPOSITORY_ROOT / "docs/failover.md").read_text():
        raise BugFound(f"expected the next query to succeed, got {code}: {database.get_error_message()}")
    return "the connection is usable, or the manual lists this cause"


run_case(check_connection)
