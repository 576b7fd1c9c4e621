"""An owner that is already partitioned from both peers commits a write, which lands after a read showed it absent.

Promise (docs/guarantees.md): a read that begins after `OUTCOME_UNKNOWN`, or after the server that had the request
has died, settles the write.

The owner and a router are partitioned from the other servers. 0.3 s later the router gets an INSERT, and is killed
0.3 s after that. The standby answers a read, and the partition heals. No process is paused.
With `--unknown`, the tenant is replicated and no process is killed: PUTs fail, the owner alone is partitioned, and
the read begins 3 s after the client has got `OUTCOME_UNKNOWN`. The INSERT waits for the write lock from before the
partition. With `--unknown --idle` it is sent after the partition, and must be absent if it gets `UNAVAILABLE`.
With `--control`, the partition begins 0.3 s after the INSERT, so that the peers have the commit.
"""

import sys
import threading
import time
from contextlib import suppress

from harness import BugFound, Case, RequestError, Resources, run_case, wait_until

CASES = [
    Case(bug=33),
    Case(bug=33, flags="--replicated"),
    Case(bug=33, flags="--unknown"),
    Case(bug=33, flags="--unknown --idle"),
]

RESOURCES = Resources(seconds=50)

COUNT = "SELECT count(*) FROM payments"


def run_scenario(cluster, is_control):
    is_unknown = "--unknown" in sys.argv
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE payments (id)")
    if is_unknown or "--replicated" in sys.argv:
        cluster.call_admin("PATCH", "tenants/shop", {"durability": "replicated"})
    time.sleep(3)
    owner, standby, _ = group = cluster.wait_for_group("shop")
    router = owner if is_unknown else next(server for server in servers if server not in group)
    for server in servers:
        cluster.execute_sql("shop", COUNT, via=server)
    outcomes = []

    def send_write():
        try:
            outcomes.append(cluster.execute_sql("shop", "INSERT INTO payments VALUES (1)", via=router))
        except RequestError as error:
            outcomes.append(error.code)

    def start_partition():
        cluster.isolate_servers(*([owner] if is_unknown else [owner, router]))

    if is_unknown:
        cluster.set_store_faults({"kind": "down", "method": "PUT"})
    is_queued = is_unknown and not is_control and "--idle" not in sys.argv
    lock_holder = cluster.open_stream("shop", router)
    if is_queued:
        lock_holder.execute_sql("BEGIN IMMEDIATE")
    elif not is_control:
        start_partition()
        time.sleep(0.3)
    writer = threading.Thread(target=send_write)
    writer.start()
    time.sleep(0.3)
    if is_control or is_queued:
        start_partition()
    if is_queued:
        # The lock is released even if the owner cannot confirm this request.
        with suppress(RequestError):
            lock_holder.execute_sql("ROLLBACK", close=True)
    if not is_unknown:
        router.stop_process()
    writer.join()
    expected_outcomes = ["OUTCOME_UNKNOWN" if is_unknown else "TRANSPORT"] + ["UNAVAILABLE"] * ("--idle" in sys.argv)
    assert is_control or outcomes[0] in expected_outcomes, outcomes
    time.sleep(3 if is_unknown else 0)
    try:
        [(first_count,)] = [(0,)] if outcomes == ["UNAVAILABLE"] else cluster.execute_sql("shop", COUNT, via=standby)
    except RequestError as error:
        return f"the read failed with {error.code}, and so showed nothing"
    cluster.heal_links()
    time.sleep(3)
    cluster.set_store_faults()
    time.sleep(5)
    [(final_count,)] = wait_until(lambda: cluster.execute_sql("shop", COUNT, via=standby), "a read")
    summary = f"after {outcomes[0] or 'success'}, expected {first_count} rows, and a later read found {final_count}"
    if first_count != final_count:
        raise BugFound(summary)
    return summary


run_case(run_scenario)
