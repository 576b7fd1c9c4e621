"""A read that the standby answers does not settle a write that the owner has not announced yet.

Promise (docs/guarantees.md): a read that begins after `OUTCOME_UNKNOWN`, or after the server that had the
request has died, settles the write: if the read does not show it, it is never applied.

By default the request is an INSERT and a slow SELECT, and its router is killed. With `--large`, it is one INSERT
of 6 MB whose upload stalls, and the client gets `OUTCOME_UNKNOWN`. The owner is then paused for the duration of one
read, or with `--cut`, the reader's server cannot reach it. `--control` leaves that out.
"""

import signal
import sys
import threading
import time

from harness import BugFound, Case, RequestError, run_case

CASES = [
    Case(bug=33),
    Case(bug=33, flags="--large"),
    Case(bug=33, flags="--cut"),
    Case(bug=33, flags="--replicated"),
]

SLOW_SELECT = "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < {}) SELECT count(*) FROM c"
COUNT = "SELECT count(*) FROM payments"


def run(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(5)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE payments (body)")
    if "--replicated" in sys.argv:
        cluster.call_admin("PATCH", "tenants/shop", {"durability": "replicated"})
    group = cluster.wait_for_group("shop")
    owner = group[0]
    router, reader = [server for server in servers if server not in group]
    start = time.monotonic()
    cluster.execute_sql("shop", SLOW_SELECT.format(1_000_000), via=router)
    row_count = int(8_000_000 / (time.monotonic() - start))
    time.sleep(3)
    cluster.execute_sql("shop", COUNT, via=reader)
    outcomes = []

    def send_write(*statements):
        try:
            outcomes.append(cluster.execute_sql("shop", *statements, via=router))
        except RequestError as error:
            outcomes.append(error.code)

    if "--large" in sys.argv:
        cluster.set_store_faults({"kind": "stall", "method": "PUT", "key_contains": "/layers/"})
        send_write("INSERT INTO payments VALUES (randomblob(6000000))")
        assert outcomes == ["OUTCOME_UNKNOWN"], outcomes
        threading.Timer(2, cluster.set_store_faults).start()
    else:
        writer = threading.Thread(
            target=send_write, args=("INSERT INTO payments VALUES (1)", SLOW_SELECT.format(row_count))
        )
        writer.start()
        time.sleep(0.5)
        router.stop_process()
        writer.join()
        assert outcomes == ["TRANSPORT"], outcomes
        time.sleep(2.2)
    if not is_control and "--cut" in sys.argv:
        cluster.cut_link(reader, owner)
    elif not is_control:
        owner.process.send_signal(signal.SIGSTOP)
    start = time.monotonic()
    [(first_count,)] = cluster.execute_sql("shop", COUNT, via=reader)
    owner.process.send_signal(signal.SIGCONT)
    duration = time.monotonic() - start
    cluster.heal_links()
    time.sleep(3)
    cluster.execute_sql("shop", "PRAGMA user_version = 1", via=owner)
    [(final_count,)] = cluster.execute_sql("shop", COUNT, via=owner)
    summary = f"after {outcomes[0]}, a read of {duration * 1000:.0f} ms found {first_count} rows, and a later one {final_count}"
    if first_count != final_count:
        raise BugFound(summary)
    return summary


run_case(run)
