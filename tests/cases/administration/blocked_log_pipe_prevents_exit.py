"""With a full pipe on standard error, a server does not exit after a second SIGTERM, and its tenant stops.

`--control` leaves the pipe's reader running. `--single` sends one SIGTERM.
"""

import os
import signal
import sys
import time

from harness import BugFound, Case, RequestError, Stream, run_case

CASES = [Case(bug=221)]


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    readers = {}
    for node_id in ("s1", "s2", "s3", "s4"):
        os.mkfifo(path := cluster.directory / f"{node_id}.log")
        readers[node_id] = cluster.start_process(f"reader-{node_id}", ["cat", path])
    servers = cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    group = owner, _, _ = cluster.wait_for_group("app")
    [router] = [server for server in servers if server not in group]
    time.sleep(2)
    cluster.execute_sql("app", "INSERT INTO t VALUES (0)", via=router)
    if not is_control:
        readers[owner.node_id].send_signal(signal.SIGSTOP)
        # This replaces the 64 KiB of log lines that fill the pipe over time.
        descriptor = os.open(owner.log_path, os.O_WRONLY | os.O_NONBLOCK)
        time.sleep(0.2)
        try:
            while True:
                os.write(descriptor, b"\n")
        except BlockingIOError:
            os.close(descriptor)
    for _ in range(1 if "--single" in sys.argv else 2):
        owner.process.send_signal(signal.SIGTERM)
        time.sleep(0.02)
    started_at, errors = time.monotonic(), []
    while time.monotonic() < started_at + 40:
        try:
            Stream(f"{router.url}/t/app", timeout=40).execute_sql("INSERT INTO t VALUES (1)", close=True)
            break
        except RequestError as error:
            errors.append(str(error))
            time.sleep(0.5)
    summary = f"the first write took {time.monotonic() - started_at:.1f} s, errors {errors[:3]}"
    while owner.is_running() and time.monotonic() < started_at + 30:
        time.sleep(0.1)
    if owner.is_running():
        raise BugFound(f"expected an exit at once; the process is running after 30 s, and {summary}")
    return summary


run_case(run_scenario)
