"""After `PRAGMA defer_foreign_keys = ON`, a transaction expires if its first statement comes over 5 s after `BEGIN`.

The driver sent such a `BEGIN` at once, so the idle timeout started before the transaction had a statement.
`--control` omits the pragma.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import start_driver
from support.tenant import start_tenant

CASES = [Case(bug=522)]

TRANSACTION_IDLE_TIMEOUT_SECONDS = 5


def check_transaction(cluster: Cluster, is_control: bool) -> str:
    driver = start_driver(cluster, start_tenant(cluster, "CREATE TABLE t(id)"))
    for sql in ["PRAGMA defer_foreign_keys = ON"] * (not is_control) + ["BEGIN"]:
        assert driver.exchange_line(sql) == []
    time.sleep(TRANSACTION_IDLE_TIMEOUT_SECONDS + 2)
    results = [driver.exchange_line(sql) for sql in ("INSERT INTO t VALUES (1)", "COMMIT")]
    if results != [[], []]:
        raise BugFound(f"expected the INSERT and the COMMIT to succeed, got {results}")
    # An empty transaction has no request, but resets the pragma. A later pragma is not reset.
    deferral = "PRAGMA defer_foreign_keys = ON"
    for statements, expected in (
        ([deferral, "BEGIN", "COMMIT"], 0),
        ([deferral, "BEGIN", "ROLLBACK", "BEGIN", "INSERT INTO t VALUES (2)"], 0),
        (["COMMIT", deferral, "BEGIN", "COMMIT", deferral, "BEGIN"], 1),
    ):
        assert all(driver.exchange_line(sql) == [] for sql in statements), statements
        assert driver.exchange_line("PRAGMA defer_foreign_keys") == [[expected]], statements
    return "the transaction has committed"


run_case(check_transaction)
