"""While listings take 600 ms longer, a server that has lost a `replicated` tenant's prefix blocks its failover.

All requests of the standby below the tenant's prefix fail, and the owner is killed. The other two servers can read
and write. `--control` omits the slow listings. `--get` delays GETs instead. `--owner` gives the owner the fault,
and kills the standby. `--latency` also requires the first write within `MAX_SECONDS`.
"""

import sys
import time
from collections import Counter

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=223), Case(bug=223, flags="--owner"), Case(bug=223, flags="--owner --latency")]

DURATION = 70
MAX_SECONDS = 30


def check_failover(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    time.sleep(3)
    owner, standby, witness = cluster.wait_for_group("app")
    faulty_server, killed_server = (owner, standby) if "--owner" in sys.argv else (standby, owner)
    faults = [{"kind": "down", "client": faulty_server.node_id, "key_contains": "/app/"}]
    if not is_control:
        faults.append({"kind": "slow", "delay_ms": 600, "method": "GET" if "--get" in sys.argv else "LIST"})
    cluster.set_store_faults(*faults)
    killed_server.stop_process()
    errors, started_at = Counter(), time.monotonic()
    while time.monotonic() < started_at + DURATION:
        try:
            cluster.execute_sql("app", "INSERT INTO t VALUES (1)", via=witness)
            seconds = time.monotonic() - started_at
            summary = f"first write after {seconds:.1f} s, errors {dict(errors)}"
            if "--latency" in sys.argv and seconds > MAX_SECONDS:
                raise BugFound(f"expected a failover within {MAX_SECONDS} s; {summary}")
            return summary
        except RequestError as error:
            errors[error.code] += 1
            time.sleep(0.2)
    raise BugFound(f"expected a failover; no write succeeded in {time.monotonic() - started_at:.0f} s: {dict(errors)}")


run_case(check_failover)
