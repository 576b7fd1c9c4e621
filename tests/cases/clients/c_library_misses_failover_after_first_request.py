"""With one seed, a transaction that began in the process's first request fails when that server dies a second later.

The response has named the standby, but a blocking client runs the ping that verifies it only during later calls.
`--control` makes a few calls first. The C library, `pagefill_client::blocking` and their examples use one seed.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database
from support.tenant import start_tenant

CASES = [Case(bug=409)]


def check_failover(cluster: Cluster, is_control: bool) -> str:
    start_tenant(cluster, "CREATE TABLE events (name)", server_count=3)
    owner, standby, _ = cluster.wait_for_group("app")
    database = Database(f"{owner.url}/t/app/")
    for _ in range(20 if is_control else 0):
        database.try_script("SELECT 1")
    assert database.try_script("BEGIN") == database.try_script("INSERT INTO events VALUES (1)") == 0
    time.sleep(1)
    owner.stop_process()
    if code := database.try_script("COMMIT"):
        raise BugFound(f"expected the COMMIT to succeed on the standby, got {code}: {database.get_error_message()}")
    assert cluster.execute_sql("app", "SELECT * FROM events", via=standby) == [(1,)]
    return "the transaction has committed"


run_case(check_failover)
