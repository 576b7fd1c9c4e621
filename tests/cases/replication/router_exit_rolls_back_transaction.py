"""The graceful exit of a router rolls back a driver's transaction that survives the crash of that router.

A load balancer sends a transaction through a server that does not own the tenant. That server gets SIGTERM during a
statement that outlasts `--shutdown-timeout`. The transaction has seen `random()`, so it cannot be replayed.
Expected: the repetition takes over the running statement, and the transaction commits. With `--temporary`, the statement
fills a temporary table outside a transaction. With `--migration`, it is a query that follows a schema change.
With `--pragma`, it is a query on a connection that has set a pragma. `--control` sends SIGKILL instead.
"""

import json
import signal
import sys
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.driver_programs import start_driver
from support.http_relay import HttpRelay
from support.sql import generate_series
from support.tenant import raise_cpu_quota, start_group

CASES = [
    Case(bug=531),
    Case(bug=531, flags="--temporary"),
    Case(bug=531, flags="--migration"),
    Case(bug=531, flags="--pragma"),
]
SHUTDOWN_TIMEOUT_SECONDS = 10
# Exceeds the time for which a statement may run without a client.
THROTTLE_AFTER_EXIT_SECONDS = 10
# Over a minute at the tenant's CPU quota, and about 3 s once the case has raised that.
SLOW_STATEMENT = f"{generate_series(20_000_000)} INSERT INTO t(value) SELECT count(*) FROM series"


def check_transaction(cluster: Cluster, is_control: bool) -> str:
    owner, _, router = start_group(cluster, "--worker-threads", 2, "--shutdown-timeout", f"{SHUTDOWN_TIMEOUT_SECONDS}s")
    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": 0.04, "statement_timeout": "5m"}, via=owner)
    relay, slow_requests = HttpRelay(f"{router.host}:8080"), []

    def record_request(request):
        if b"series" in request.body:
            slow_requests.append(time.monotonic())
        return relay.forward_request(request)

    relay.handle_request = record_request
    driver = start_driver(cluster, f"{relay.url}/t/app/", seeds_only=True)
    first, last = ["BEGIN IMMEDIATE", "INSERT INTO t(value) VALUES (random()) RETURNING value"], "COMMIT"
    if "--temporary" in sys.argv:
        first, last = ["CREATE TEMP TABLE t(value)"], "SELECT count(*) FROM t"
    slow_statement = SLOW_STATEMENT
    if "--migration" in sys.argv:
        first.append("CREATE INDEX by_value ON t(value)")
    if "--pragma" in sys.argv:
        first, last = ["PRAGMA recursive_triggers = ON"], "SELECT 1"
    if "--migration" in sys.argv or "--pragma" in sys.argv:
        slow_statement = SLOW_STATEMENT.replace("INSERT INTO t(value) ", "")
    for sql in first:
        assert isinstance(driver.exchange_line(sql), list)
    driver.send_line(slow_statement)
    wait_until(lambda: slow_requests and time.monotonic() > slow_requests[0] + 0.5, "the slow statement")
    relay.target_address = f"{owner.host}:8080"
    router.stop_process(signal.SIGKILL if is_control else signal.SIGTERM)
    stop_seconds = time.monotonic() - slow_requests[0]
    time.sleep(THROTTLE_AFTER_EXIT_SECONDS)
    raise_cpu_quota(cluster, owner)
    results = [driver.read_json(), driver.exchange_line(last)]
    summary = f"{json.dumps(results)}; the router exited with {router.process.returncode} after {stop_seconds:.1f} s"
    if not all(isinstance(result, list) for result in results):
        raise BugFound(f"expected the statement and {last} to succeed, got {summary}")
    assert len(slow_requests) > 1, "the statement ended before the router's exit"
    return summary


run_case(check_transaction)
