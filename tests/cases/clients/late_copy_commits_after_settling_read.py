"""After `OUTCOME_UNKNOWN` from a driver or the proxy, a read shows the write absent, and a late copy then commits.

A load balancer answers 504 to every copy, and delivers the first one late. The flag selects the write:
- default: the driver's DROP TABLE. The table is still there, so another client inserts a row. The late DROP deletes it.
- `--own-key`: an INSERT with `Idempotency-Key` through the proxy. Another client reads no row, and inserts it again.
- `--cursor`: the driver's INSERT whose RETURNING rows exceed 32 MiB, which it repeats as a cursor.

`--control` sends a DELETE, no key, or a short RETURNING instead. The copies of those have a deadline.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import start_driver
from support.http import get_address, post_statements
from support.http_relay import DelayedRequest, HttpRelay, answer_gateway_timeout
from support.proxy import start_proxy
from support.sql import generate_series
from support.tenant import start_group, try_statement

CASES = [
    Case(bug=298),
    Case(bug=298, flags="--own-key"),
    Case(bug=298, flags="--cursor"),
]


def select_write(is_control: bool) -> tuple[str, str]:
    """Return the statement, and the text that identifies the request to delay."""
    if "--own-key" in sys.argv:
        return "INSERT INTO t(value) VALUES ('payment')", "payment"
    if "--cursor" in sys.argv:
        insert = f"{generate_series(40)} INSERT INTO t(value) SELECT 'payment' FROM series RETURNING"
        return (f"{insert} id", "payment") if is_control else (f"{insert} hex(zeroblob(500000))", "/cursor")
    return ("DELETE FROM t", "DELETE") if is_control else ("DROP TABLE t", "DROP")


def check_write(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('earlier')")
    relay = HttpRelay(get_address(owner))
    sql, marker = select_write(is_control)
    delayed = DelayedRequest(relay, marker, answer_gateway_timeout, answer_gateway_timeout)
    if "--own-key" in sys.argv:
        headers = {"Pagefill-Timeout-Ms": "3000"} | ({} if is_control else {"Idempotency-Key": "payment-1"})
        result = post_statements(start_proxy(cluster, relay.url, "--seeds-only"), sql, headers=headers)
    else:
        result = start_driver(cluster, f"{relay.url}/t/app/", timeout=3, seeds_only=True).exchange_line(sql)
    assert delayed.arrived.is_set(), result
    assert cluster.execute_sql("app", "SELECT value FROM t") == [("earlier",)]
    cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('payment')")
    outcome = delayed.deliver_request()
    rows = try_statement(cluster, "SELECT value, count(*) FROM t GROUP BY value")
    summary = f"the client reported {result}, a read showed no effect, and the late copy then got {outcome}"
    if rows != [("earlier", 1), ("payment", 1)]:
        raise BugFound(f"expected the two acknowledged rows, got {rows}: {summary}")
    return summary


run_case(check_write)
