"""`verify` of a `replicated` tenant that keeps writing fails while each PUT takes 2 s.

`--delay-ms N` sets another delay. With `--control` it is 300 ms.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, run_case

CASES = [Case(bug=279)]

ATTEMPT_COUNT = 3
DELAY_MS = int(sys.argv[sys.argv.index("--delay-ms") + 1]) if "--delay-ms" in sys.argv else 2000


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE items (body)")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    owner, stopped = cluster.wait_for_group("app")[0], threading.Event()

    def send_writes():
        while not stopped.wait(0.05):
            cluster.execute_sql("app", "INSERT INTO items VALUES (1)", via=owner)

    errors, durations_s = [], []
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(send_writes)
        try:
            time.sleep(3)
            cluster.set_store_faults({"kind": "slow", "method": "PUT", "delay_ms": 300 if is_control else DELAY_MS})
            for _ in range(ATTEMPT_COUNT):
                start = time.monotonic()
                result = cluster.run_cli("verify", "app", *cluster.store_flags, check=False)
                durations_s.append(round(time.monotonic() - start, 1))
                if result.returncode != 0:
                    assert "no server has shipped" in result.stderr, result.stderr
                    errors.append(result.stderr)
        finally:
            stopped.set()
        writer.result()
    report = f"{len(errors)} of {ATTEMPT_COUNT} runs of verify failed, in {durations_s} s"
    if errors:
        raise BugFound(f"{report}: {errors[0]}")
    return report


run_case(run_scenario)
