"""In a store outage, a drain of the owner stops a replicated tenant's writes, although all three servers are up.

`--sigterm` sends SIGTERM instead of the drain. `--control` has only the outage.
"""

import itertools
import signal
import sys
import threading
import time
from collections import Counter
from contextlib import suppress

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [
    Case(bug=223),
    Case(bug=223, flags="--sigterm"),
]

RESOURCES = Resources(seconds=50)


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    group = owner, _, witness = cluster.wait_for_group("app")
    cluster.set_store_faults({"kind": "down"})
    time.sleep(3)
    cluster.execute_sql("app", "INSERT INTO t VALUES (0)", via=witness)

    def drain_owner():
        with suppress(RequestError):
            cluster.call_admin("POST", f"nodes/{owner.node_id}/drain", via=witness)

    if not is_control and "--sigterm" in sys.argv:
        owner.process.send_signal(signal.SIGTERM)
    elif not is_control:
        threading.Thread(target=drain_owner, daemon=True).start()
    times, outcomes = [time.monotonic()], Counter()
    while time.monotonic() < times[0] + 40:
        try:
            cluster.execute_sql("app", "INSERT INTO t VALUES (1)", via=witness)
            times.append(time.monotonic())
            outcomes["ok"] += 1
        except RequestError as error:
            outcomes[str(error)] += 1
        time.sleep(0.2)
    times.append(time.monotonic())
    assert all(server.is_running() for server in group)
    gap = max(end - start for start, end in itertools.pairwise(times))
    summary = f"longest gap between writes {gap:.1f} s, {dict(outcomes)}"
    if set(outcomes) != {"ok"}:
        raise BugFound(f"expected every write to succeed; got {summary}")
    return summary


run_case(run_scenario)
