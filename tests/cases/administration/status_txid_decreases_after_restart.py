"""During a failover, the status of a replicated tenant has a `txid` below one that an earlier status reported.

Default: SIGKILL of the owner. `--sigterm`: a planned restart. `--restart`: SIGKILL and an immediate restart.
`--pair`: SIGKILL of the owner and the standby. `--pause`: SIGSTOP of the owner.
`--unwritable`: the standby's PUTs also stall. `--control` has the same fault at the level `bucket`.
"""

import signal
import sys
import threading
import time
from contextlib import suppress

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=165, flags="--restart")]

FIELDS = ("state", "owner", "epoch", "txid", "stored_txid")


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(5, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "bucket" if is_control else "replicated"})
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    cluster.wait_for_group("app")
    time.sleep(3)
    group = owner, standby, _ = cluster.wait_for_group("app")
    router = next(server for server in servers if server not in group)
    for index in range(30):
        cluster.execute_sql("app", f"INSERT INTO t VALUES ({index})", via=router)
    before = cluster.call_admin("GET", "tenants/app", via=router)
    if "--unwritable" in sys.argv:
        cluster.set_store_faults({"kind": "stall", "client": standby.node_id, "method": "PUT"})
    if "--sigterm" in sys.argv:
        owner.process.send_signal(signal.SIGTERM)
    elif "--pause" in sys.argv:
        owner.process.send_signal(signal.SIGSTOP)
    else:
        if "--pair" in sys.argv:
            standby.process.kill()
        owner.stop_process()
    if "--restart" in sys.argv:
        cluster.start_server(owner.node_id, "--worker-threads", "2", wait=False)
    statuses, threads, started_at = [], [], time.monotonic()

    def request_status():
        sent_at = time.monotonic() - started_at
        with suppress(RequestError):
            status = cluster.call_admin("GET", "tenants/app", via=router)
            interval = {"sent_s": round(sent_at, 2), "answered_s": round(time.monotonic() - started_at, 2)}
            statuses.append(interval | {name: status[name] for name in FIELDS})

    while time.monotonic() < started_at + 10:
        threads.append(threading.Thread(target=request_status))
        threads[-1].start()
        time.sleep(0.02 if time.monotonic() < started_at + 1 else 0.1)
    for thread in threads:
        thread.join()
    assert cluster.execute_sql("app", "SELECT count(*) FROM t", via=router) == [(30,)]
    summary = f"before the fault { {name: before[name] for name in FIELDS} }"
    if stale := [status for status in statuses if status["txid"] < before["txid"]]:
        raise BugFound(f"{summary}; {len(stale)} of {len(statuses)} have a lower txid, from {stale[0]} to {stale[-1]}")
    return f"{summary}; {len(statuses)} of {len(threads)} answered, first {statuses[0]}"


run_case(run_scenario)
