"""The lookup waiter limit evicts the retries of a failover first, and their writes get `OUTCOME_UNKNOWN`.

Trigger: a tenant's owner and standby are killed while 20 clients write and the store adds 1 s to each request for 3 s.
1,300 more writes arrive during the takeover. `--abandon` replaces that burst with 150 clients that have a timeout of
0.2 s. `--down` replaces the store's delay with an outage.

Expected: each write succeeds or gets `OVERLOADED`. `--control` sends 300 more writes, or has 15 such clients.
"""

import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from harness import BugFound, Case, Cluster, RequestError, Stream, run_case

CASES = [Case(bug=260, flags="--abandon")]


def check_failover(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", "2")
    servers = cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "64MiB")
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE t(value)")
    time.sleep(3)
    group = cluster.wait_for_group("shop")
    router = next(server for server in servers if server not in group)
    values, results, killed = count(), [], threading.Event()

    def send_write(kind: str, timeout: float = 60) -> None:
        value, outcome, message = next(values), "ok", ""
        try:
            Stream(f"{router.url}/t/shop", timeout=timeout).execute_sql(f"INSERT INTO t VALUES ({value})", close=True)
        except RequestError as error:
            outcome, message = error.code, str(error)
        results.append((kind, outcome, value, message))

    def run_steady_client() -> None:
        while not killed.is_set():
            send_write("steady")

    def run_later_client(index: int) -> None:
        killed.wait()
        time.sleep(0.2 + index / 1000)
        if "--abandon" not in sys.argv:
            return send_write("later")
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            send_write("later", 0.2)

    later_count = ((150, 15) if "--abandon" in sys.argv else (1300, 300))[is_control]
    with ThreadPoolExecutor(1400) as pool:
        futures = [pool.submit(run_later_client, index) for index in range(later_count)]
        futures += [pool.submit(run_steady_client) for _ in range(20)]
        time.sleep(1)
        cluster.set_store_faults({"kind": "down"} if "--down" in sys.argv else {"kind": "slow", "delay_ms": 1000})
        time.sleep(0.2)
        for server in group[:2]:
            server.process.kill()
        killed.set()
        time.sleep(3)
        cluster.set_store_faults()
    for future in futures:
        future.result()
    stored = Counter(value for (value,) in cluster.execute_sql("shop", "SELECT value FROM t", via=router))
    for _, outcome, value, message in results:
        allowed_counts = {"ok": [1], "OUTCOME_UNKNOWN": [0, 1], "TRANSPORT": [0, 1]}.get(outcome, [0])
        if stored[value] not in allowed_counts:
            raise BugFound(f"WRONG DATA: value {value} is stored {stored[value]} times after {outcome} {message}")
    summary = str(dict(Counter(result[:2] for result in results)))
    if unknown := [result for result in results if result[1] == "OUTCOME_UNKNOWN"]:
        applied_count = sum(stored[result[2]] for result in unknown)
        raise BugFound(f"expected no OUTCOME_UNKNOWN, got {summary}; {applied_count} applied; {unknown[0][3]}")
    return summary


run_case(check_failover)
