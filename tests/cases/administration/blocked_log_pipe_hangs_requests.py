"""The reader of one server's standard error stops reading, as a stalled log collector does.

Default: the server is the owner, and clients send writes that take over 200 ms. `--standby`: it is the standby,
and the owner is killed. `--control` leaves the reader running.
"""

import itertools
import os
import signal
import sys
import time
from collections import Counter

from harness import BugFound, Case, RequestError, Resources, Stream, run_case, send_request

CASES = [
    Case(bug=221),
    Case(bug=221, flags="--standby"),
]

RESOURCES = Resources(seconds=60)

DURATION = 50
SLOW_WRITE = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000000) INSERT INTO t SELECT max(i) FROM n"


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    readers = {}
    for node_id in ("s1", "s2", "s3", "s4"):
        os.mkfifo(path := cluster.directory / f"{node_id}.log")
        readers[node_id] = cluster.start_process(f"reader-{node_id}", ["cat", path])
    servers = cluster.start_servers(4)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    group = owner, standby, _ = cluster.wait_for_group("app")
    [router] = [server for server in servers if server not in group]
    target = standby if "--standby" in sys.argv else owner
    time.sleep(2)
    if not is_control:
        readers[target.node_id].send_signal(signal.SIGSTOP)
        # This replaces the 64 KiB of log lines that fill the pipe over time.
        descriptor = os.open(target.log_path, os.O_WRONLY | os.O_NONBLOCK)
        time.sleep(0.2)
        try:
            while True:
                os.write(descriptor, b"\n")
        except BlockingIOError:
            os.close(descriptor)
    if target is standby:
        owner.stop_process()
    sql = SLOW_WRITE if target is owner else "INSERT INTO t VALUES (1)"
    times, outcomes = [time.monotonic()], Counter()
    while time.monotonic() < times[0] + DURATION:
        try:
            Stream(f"{router.url}/t/app", timeout=25).execute_sql(sql, close=True)
            times.append(time.monotonic())
            outcomes["ok"] += 1
        except RequestError as error:
            outcomes[str(error)[:90]] += 1
        time.sleep(1)
    times.append(time.monotonic())
    gap = max(end - start for start, end in itertools.pairwise(times))
    summary = f"longest gap between writes {gap:.1f} s, outcomes {dict(outcomes)}"
    if gap > 8:
        try:
            health = send_request("GET", f"{target.url}/health", timeout=2)[0]
        except RequestError as error:
            health = error
        raise BugFound(f"expected a gap of at most 8 s; got {summary}; /health of {target.node_id}: {health}")
    return summary


run_case(run_scenario)
