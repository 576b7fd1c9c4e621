"""A write that was addressed to a deleted tenant commits in the next tenant of that name.

A load balancer delays an INSERT that has the application's own `Idempotency-Key`, and goes through the proxy after an
earlier write. The tenant is deleted and created again, and the INSERT then arrives. The servers have `--no-auth`. With
`--authenticated` they do not, and the deletion revokes the request's token. With `--clock-ahead` the INSERT has no key
of the application, and is the first write of a proxy whose clock is 8 s ahead. With `--direct` the client
uses no proxy.

`--control` leaves the key to the proxy, whose clock is correct.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case
from support.clients import create_token
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.http import get_address, post_statements
from support.http_relay import DelayedRequest, HttpRelay, hold_connection
from support.processes import build_faketime_environment
from support.proxy import start_proxy

CASES = [
    Case(bug=303),
    Case(bug=303, flags="--clock-ahead"),
    Case(bug=303, flags="--direct", expected_failure="expected the new tenant to be empty, got .*first customer"),
    Case(flags="--authenticated"),
]


def check_next_tenant(cluster: Cluster, is_control: bool) -> str:
    if is_authenticated := "--authenticated" in sys.argv:
        cluster.enable_authentication()
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    token = create_token(cluster, "app") if is_authenticated else None
    owner, _, _ = create_tenant(cluster, "app", token=token)
    relay = HttpRelay(get_address(owner))
    delayed = DelayedRequest(relay, "first customer", hold_connection)
    shifts_clock = "--clock-ahead" in sys.argv
    environment = build_faketime_environment(8 if shifts_clock and not is_control else 0)
    if "--direct" in sys.argv and not is_control:
        address = relay.address
    else:
        address = start_proxy(cluster, relay.url, "--seeds-only", environment=environment)
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    if not shifts_clock:
        assert post_statements(address, "INSERT INTO t(value) VALUES ('earlier')", headers=headers) == "ok"
    headers |= {} if is_control or shifts_clock else {"Idempotency-Key": "order-1"}
    sql = "INSERT INTO t(value) VALUES ('order of the first customer')"
    ThreadPoolExecutor(1).submit(post_statements, address, sql, headers=headers)
    assert delayed.arrived.wait(10)
    sent_at = time.monotonic()
    cluster.call_admin("DELETE", "tenants/app")
    token = create_token(cluster, "app") if is_authenticated else None
    create_tenant(cluster, "app", token=token)
    time.sleep(max(0, sent_at + 7 - time.monotonic()) if shifts_clock else 0)
    outcome = delayed.deliver_request()
    if rows := cluster.execute_sql("app", "SELECT value FROM t", token=token):
        raise BugFound(f"expected the new tenant to be empty, got {rows}")
    return f"the delayed write got {outcome}"


run_case(check_next_tenant)
