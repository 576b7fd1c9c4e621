"""While only the standby's listings stall, a drain of the owner stops a replicated tenant.

`--down` fails those listings instead. `--sigterm` sends SIGTERM instead of the drain. `--control` has only the store fault.
"""

import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, Resources, run_case, wait_until

CASES = [
    Case(bug=223, flags="--down --sigterm"),
    Case(bug=223),
]

RESOURCES = Resources(seconds=80)

DURATION = 70


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    cluster.wait_for_group("app")
    time.sleep(2)
    owner, standby, witness = cluster.wait_for_group("app")
    cluster.set_store_faults(
        {"kind": "down" if "--down" in sys.argv else "stall", "method": "LIST", "client": standby.node_id}
    )
    time.sleep(1)

    def count_outcomes(sql):
        outcomes, deadline = Counter(), time.monotonic() + DURATION
        while time.monotonic() < deadline:
            try:
                cluster.execute_sql("app", sql, via=witness)
                outcomes["ok"] += 1
            except RequestError as error:
                outcomes[error.code] += 1
            time.sleep(0.2)
        return outcomes

    executor = ThreadPoolExecutor(3)
    if not is_control and "--sigterm" in sys.argv:
        owner.process.send_signal(signal.SIGTERM)
    elif not is_control:
        executor.submit(cluster.call_admin, "POST", f"nodes/{owner.node_id}/drain", via=witness)
    writes, reads = executor.map(count_outcomes, ["INSERT INTO t VALUES (1)", "SELECT count(*) FROM t"])
    cluster.set_store_faults()
    [(row_count,)] = wait_until(lambda: cluster.execute_sql("app", "SELECT count(*) FROM t", via=witness), "recovery")
    summary = f"owner {owner.node_id}, standby {standby.node_id}: in {DURATION} s, writes {dict(writes)} and reads {dict(reads)}; {row_count} rows after the fault"
    if set(writes) | set(reads) != {"ok"}:
        raise BugFound(f"expected every request to succeed; got, {summary}")
    return summary


run_case(run_scenario)
