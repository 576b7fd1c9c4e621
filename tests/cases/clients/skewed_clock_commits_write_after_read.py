"""With a skewed clock, a driver's write commits after `OUTCOME_UNKNOWN` and after a read that showed it absent.

The client's clock is 10 s ahead. With `--owner-clock` it is correct, and the store's replies to the owner are dated 10
s behind from just before the write. The timeout is 2 s, and a load balancer delays every copy of the write. After
`OUTCOME_UNKNOWN`, another client reads no row and inserts it again. The first copy arrives 9.5 s after it was sent.

Expected (docs/guarantees.md): after a driver's `OUTCOME_UNKNOWN`, a read settles the write at once. `--control` has
correct clocks.
"""

import sys
import time

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import start_driver
from support.http import get_address
from support.http_relay import DelayedRequest, HttpRelay, hold_connection
from support.processes import build_faketime_environment
from support.tenant import start_group

CASES = [Case(bug=302), Case(bug=302, flags="--owner-clock")]


def check_payment(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    relay = HttpRelay(get_address(owner))
    delayed = DelayedRequest(relay, "payment", hold_connection)
    offset_seconds, shifts_owner = 0 if is_control else 10, "--owner-clock" in sys.argv
    environment = build_faketime_environment(0 if shifts_owner else offset_seconds)
    driver = start_driver(cluster, f"{relay.url}/t/app/", environment, timeout=2, seeds_only=True)
    assert driver.exchange_line("SELECT count(*) FROM t") == [[0]]
    if shifts_owner:
        assert driver.exchange_line("DELETE FROM t") == []
        cluster.set_store_faults({"kind": "shift_date", "offset_s": -offset_seconds, "client": owner.node_id})
    sent_at = time.monotonic()
    result = driver.exchange_line("INSERT INTO t(value) VALUES ('payment')")
    assert delayed.arrived.is_set() and not cluster.execute_sql("app", "SELECT * FROM t")
    cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('payment')")
    time.sleep(max(0, sent_at + 9.5 - time.monotonic()))
    outcome = delayed.deliver_request()
    [(row_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM t")
    summary = f"the driver reported {result}, a read showed no row, and the delayed copy then got {outcome}"
    if row_count != 1:
        raise BugFound(f"expected 1 payment, got {row_count}: {summary}")
    return summary


run_case(check_payment)
