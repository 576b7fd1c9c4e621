"""While listings take 600 ms longer, an owner whose PUTs to the tenant's prefix fail keeps the tenant.

`--control` omits the slow listings. `--all-puts` fails all of the owner's PUTs. `--kill` kills the owner instead.
`--standby` kills the owner and fails the standby's PUTs. `--list-down` fails listings. `--replicated` sets that level.
`--get` delays GETs instead of listings.
"""

import sys
import time
from collections import Counter

from harness import BugFound, Case, RequestError, run_case

CASES = [
    Case(bug=223),
    Case(bug=223, flags="--get"),
    Case(bug=223, flags="--standby"),
]

DURATION = 40


def check_failover(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/app")
    if "--replicated" in sys.argv:
        cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    cluster.wait_for_group("app")
    time.sleep(2)
    owner, standby, witness = cluster.wait_for_group("app")
    list_fault = {"kind": "down"} if "--list-down" in sys.argv else {"kind": "slow", "delay_ms": 600}
    faults = [] if is_control else [list_fault | {"method": "GET" if "--get" in sys.argv else "LIST"}]
    if "--kill" not in sys.argv:
        client = (standby if "--standby" in sys.argv else owner).node_id
        key_filter = {} if "--all-puts" in sys.argv else {"key_contains": "/app/"}
        faults.append({"kind": "down", "method": "PUT", "client": client} | key_filter)
    cluster.set_store_faults(*faults)
    if {"--kill", "--standby"} & set(sys.argv):
        owner.stop_process()
    errors, started_at = Counter(), time.monotonic()
    while time.monotonic() < started_at + DURATION:
        try:
            cluster.execute_sql("app", "INSERT INTO t VALUES (1)", via=witness)
            return f"first write after {time.monotonic() - started_at:.1f} s, errors {dict(errors)}"
        except RequestError as error:
            errors[error.code] += 1
            time.sleep(0.2)
    raise BugFound(f"expected a failover; no write succeeded in {time.monotonic() - started_at:.0f} s: {dict(errors)}")


run_case(check_failover)
