"""`POST snapshot` does not return while 4 clients each rewrite 500 rows of 1 kB in a loop. There is no fault.

`--compact` sends `POST compact` instead. With `--control`, each client waits 3 s between its writes.
"""

import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import BugFound, Case, Resources, run_case, send_request

CASES = [
    Case(bug=276),
    Case(bug=276, flags="--compact"),
]

RESOURCES = Resources(cores=2, memory_gib=4)

TIMEOUT_S = 60
ROW_COUNT = 50_000
WRITER_COUNT, ROWS_PER_WRITE = 4, 500
OPERATION = "compact" if "--compact" in sys.argv else "snapshot"


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    numbers = f"WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < {ROW_COUNT})"
    cluster.execute_sql(
        "app",
        "CREATE TABLE items (id INTEGER PRIMARY KEY, body)",
        f"INSERT INTO items {numbers} SELECT i, randomblob(1000) FROM n",
    )
    owner, stopped, write_times = cluster.wait_for_group("app")[0], threading.Event(), []

    def send_writes():
        while not stopped.wait(3 if is_control else 0):
            ids = ", ".join(map(str, random.sample(range(ROW_COUNT), ROWS_PER_WRITE)))
            cluster.execute_sql("app", f"UPDATE items SET body = randomblob(1000) WHERE id IN ({ids})", via=owner)
            write_times.append(time.monotonic())

    with ThreadPoolExecutor(WRITER_COUNT + 1) as pool:
        writers = [pool.submit(send_writes) for _ in range(WRITER_COUNT)]
        time.sleep(10)
        start = time.monotonic()
        request = pool.submit(send_request, "POST", f"{owner.url}/admin/v1/tenants/app/{OPERATION}", timeout=300)
        is_pending = bool(wait([request], TIMEOUT_S).not_done)
        stopped.set()
        status, _ = request.result()
        duration_s = time.monotonic() - start
        for writer in writers:
            writer.result()
    report = f"status {status} after {duration_s:.1f} s, beside {sum(at > start for at in write_times)} writes"
    if is_pending:
        raise BugFound(f"POST {OPERATION} returned only once the writers had stopped, at {TIMEOUT_S} s: {report}")
    assert status == 200, report
    return report


run_case(run_scenario)
