"""A read whose tenant is still being opened when its server gets SIGTERM is never answered.

Trigger: the store takes 2 s for the GETs of a closed tenant. A read arrives, and 0.3 s later the server
that opens the tenant gets SIGTERM. The store is fast again after 1 s.
Expected (docs/cli.md, serve; docs/operations.md, Routine work): the read succeeds, on this server or another,
and the server exits with status 0 in a few seconds. `--control` leaves the store fast.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=69)]


def check_shutdown(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(3, "--worker-threads", "2")
    # The server that ranks first for a name opens it. A first tenant of that name shows which one that is.
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE notes (body)")
    server = cluster.wait_for_group("acme")[0]
    cluster.call_admin("DELETE", "tenants/acme")
    cluster.call_admin("PUT", "tenants/acme")
    time.sleep(2)

    def time_read(front):
        stream, started_at = cluster.open_stream("acme", via=front), time.monotonic()
        stream.timeout = 100
        try:
            outcome = stream.execute_sql("SELECT 1", close=True)
        except RequestError as error:
            outcome = error.code
        return front.node_id, outcome, round(time.monotonic() - started_at, 1)

    if not is_control:
        cluster.set_store_faults({"kind": "slow", "delay_ms": 2000, "method": "GET", "key_contains": "/acme/"})
    with ThreadPoolExecutor() as executor:
        reads = [executor.submit(time_read, front) for front in servers]
        time.sleep(0.3)
        started_at = time.monotonic()
        server.process.send_signal(signal.SIGTERM)
        time.sleep(0.7)
        cluster.set_store_faults()
        exit_status = server.process.wait(100)
        exit_seconds = time.monotonic() - started_at
        results = [read.result() for read in reads]
    summary = f"{server.node_id} exited with {exit_status} after {exit_seconds:.1f} s; reads by server: {results}"
    if exit_status or any(outcome != [(1,)] or seconds > 15 for _, outcome, seconds in results):
        raise BugFound(f"expected exit status 0 and every read answered within 15 s, but {summary}")
    return summary


run_case(check_shutdown)
