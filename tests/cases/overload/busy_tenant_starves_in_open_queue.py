"""A tenant with overlapping writes loses its position in the open queue at each timeout, and never opens.

Trigger: a server's timers are late (it is paused for 40 ms of every 50, as by a CPU quota), the store is slow, and more
tenants get a first write than the server admits. Some tenants get a write every 2 s.

Expected: the queue is FIFO, so a write does not get `OVERLOADED` after a write that was sent later has been admitted.
`--control` sends each of those writes to a tenant of its own.
"""

import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=260, excluded="its result depends on the load of the machine")]

BURST_COUNT = 900
BUSY_TENANT_COUNT = 5
STEADY_WRITES_PER_SECOND = 16


def check_queue_order(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", "2")
    (server,) = cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "64MiB")
    schedule = [(0.0, f"burst-{index}") for index in range(BURST_COUNT)]
    schedule += [
        (22 + index / STEADY_WRITES_PER_SECOND, f"single-{index}") for index in range(45 * STEADY_WRITES_PER_SECOND)
    ]
    schedule += [
        (float(second), f"busy-{index}-{second * is_control}")
        for index in range(BUSY_TENANT_COUNT)
        for second in range(4, 66, 2)
    ]
    tenants = {tenant for _, tenant in schedule}
    list(ThreadPoolExecutor(128).map(lambda tenant: cluster.call_admin("PUT", f"tenants/{tenant}"), tenants))
    cluster.set_store_faults({"kind": "slow", "delay_ms": 1000})
    has_ended = threading.Event()

    def throttle_server() -> None:
        while not has_ended.wait(0.01):
            server.process.send_signal(signal.SIGSTOP)
            time.sleep(0.04)
            server.process.send_signal(signal.SIGCONT)

    threading.Thread(target=throttle_server, daemon=True).start()
    started_at = time.monotonic() + 1

    def send_write(entry: tuple[float, str]) -> tuple[str, str, float, float]:
        offset, tenant = entry
        time.sleep(max(0, started_at + offset - time.monotonic()))
        sent_at, outcome = time.monotonic() - started_at, "ok"
        try:
            cluster.execute_sql(tenant, "CREATE TABLE IF NOT EXISTS t(value)")
        except RequestError as error:
            outcome = error.code
        return tenant.split("-")[0], outcome, sent_at, time.monotonic() - started_at

    results = list(ThreadPoolExecutor(len(schedule)).map(send_write, sorted(schedule)))
    has_ended.set()
    for kind in ("burst", "single", "busy"):
        for second in range(0, 70, 10):
            if window := [result for result in results if result[0] == kind and second <= result[2] < second + 10]:
                latencies = sorted(ended_at - sent_at for _, _, sent_at, ended_at in window)
                counts = dict(Counter(result[1] for result in window))
                print(f"{kind}, sent from {second} s: {counts}, median {latencies[len(latencies) // 2]:.0f} s")
    successes = [result for result in results if result[:2] == ("single", "ok")]
    overtake_counts = [
        sum(other[2] > sent_at + 1 and other[3] < ended_at - 1 for other in successes)
        for kind, outcome, sent_at, ended_at in results
        if (kind, outcome) == ("busy", "OVERLOADED")
    ]
    if any(overtake_counts):
        raise BugFound(
            f"expected FIFO order, but {sum(map(bool, overtake_counts))} writes got OVERLOADED after up to "
            f"{max(overtake_counts)} later first writes had succeeded"
        )
    return f"{dict(Counter(result[1] for result in results))}"


run_case(check_queue_order)
