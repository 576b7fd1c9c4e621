"""A stall of 0.6 s during a store outage stops a `replicated` tenant until the store returns.

Trigger: every GET of the store has failed for 5 s, while PUTs succeed. The owner's rack then pauses for 0.6 s.
With `--neighbor`, only the owner pauses, and another server of its rack, which is not in the group, has been
silent for 3 s before the outage.

Writes must continue once the owner resumes, since all three members are up. `--control` omits the pause.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant, wait_for_members

CASES = [Case(bug=477), Case(bug=477, flags="--neighbor")]

PAUSE_SECONDS, OBSERVED_SECONDS, MAX_WRITE_SECONDS = 0.6, 12, 5


def check_pause(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    flags = (*SMALL_SERVER_FLAGS, "--rebalance-interval", "0s")
    servers = [cluster.start_server(f"s{index}", *flags, rack=f"rack{index % 3}") for index in range(1, 7)]
    wait_for_members(cluster, servers)
    owner, _, witness = create_tenant(cluster, "app", "replicated")
    neighbor = next(server for server in servers if server.rack == owner.rack and server is not owner)
    paused_servers, is_running = [owner, neighbor], True

    def write_rows() -> list[tuple[float, str]]:
        results = []
        while is_running:
            start, outcome = time.monotonic(), "success"
            try:
                cluster.execute_sql("app", "INSERT INTO t (value) VALUES (1)", via=witness)
            except RequestError as error:
                outcome = str(error)
            results.append((time.monotonic() - start, outcome))
            time.sleep(0.05)
        return results

    with ThreadPoolExecutor(1) as pool:
        writes = pool.submit(write_rows)
        time.sleep(3)
        if "--neighbor" in sys.argv:
            paused_servers.pop().process.send_signal(signal.SIGSTOP)
            time.sleep(3)
        cluster.set_store_faults({"kind": "down", "method": "GET"})
        time.sleep(5)
        for signal_number, seconds in ((signal.SIGSTOP, PAUSE_SECONDS), (signal.SIGCONT, OBSERVED_SECONDS)):
            for server in [] if is_control else paused_servers:
                server.process.send_signal(signal_number)
            time.sleep(seconds)
        cluster.set_store_faults()
        is_running = False
    seconds, outcome = max(writes.result())
    if seconds > MAX_WRITE_SECONDS:
        raise BugFound(f"expected writes to resume after {PAUSE_SECONDS} s, but one took {seconds:.1f} s: {outcome}")
    return f"the longest write took {seconds:.1f} s"


run_case(check_pause)
