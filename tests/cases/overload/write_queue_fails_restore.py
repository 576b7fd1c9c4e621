"""With 40 clients that send writes of about 0.5 s, a restore in place and a deletion time out on the write lock.

This is tests/cases/overload/writer_batch_starves_lock.py with more clients, so that the queue exceeds the lock's 8 s.
`--control` has 4 clients. Only the restore and the deletion count as failures.
"""

import threading
import time

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=272, excluded="its result depends on the load of the machine")]

WRITE_DURATION_S = 0.5


def build_write(row_count):
    numbers = f"WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count})"
    return f"INSERT INTO totals {numbers} SELECT sum(i) FROM n"


def measure_call(function):
    """Return the duration of `function`, and its `RequestError` or None."""
    start = time.monotonic()
    try:
        function()
    except RequestError as error:
        return time.monotonic() - start, error
    return time.monotonic() - start, None


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE totals (value)")
    _, router, _ = cluster.wait_for_group("app")
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    sample_s = min(measure_call(lambda: cluster.execute_sql("app", build_write(3_000_000)))[0] for _ in range(3))
    sql = build_write(int(3_000_000 * WRITE_DURATION_S / sample_s))
    latencies, failures, reports = [], [], []

    def send_writes(stopped):
        while not stopped.is_set():
            latencies.append(measure_call(lambda: cluster.execute_sql("app", sql, via=router))[0])

    operations = {
        "restore in place": lambda: cluster.call_admin("POST", "tenants/app/restore", {"txid": txid}, router),
        "deletion": lambda: cluster.call_admin("DELETE", "tenants/app", via=router),
    }
    for name, operation in operations.items():
        stopped = threading.Event()
        writers = [threading.Thread(target=send_writes, args=[stopped]) for _ in range(4 if is_control else 40)]
        for writer in writers:
            writer.start()
        time.sleep(1)
        duration_s, error = measure_call(operation)
        stopped.set()
        for writer in writers:
            writer.join()
        reports.append(f"{name}: {duration_s:.1f} s, {error or 'success'}")
        failures += [name] if error else []
    report = f"{'; '.join(reports)}; the slowest write took {max(latencies):.1f} s, with its wait"
    if failures:
        raise BugFound(f"expected each operation to get the write lock; {report}")
    return report


run_case(run_scenario)
