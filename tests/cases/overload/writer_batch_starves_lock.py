"""Two clients' consecutive writes of about 0.5 s keep the write lock from every waiter outside the writer queue.

By default the waiters are a write by `sql_id`, a restore in place and a deletion.
With `--sigterm`, the waiter is the handover after SIGTERM, and each write takes about 1.5 s.
`--control` has one client instead of two, so the queue becomes empty after each write.
"""

import signal
import sys
import threading
import time

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [
    Case(bug=272),
    Case(bug=272, flags="--sigterm"),
]

RESOURCES = Resources(cores=1)

IS_SIGTERM = "--sigterm" in sys.argv
WRITE_DURATION_S = 1.5 if IS_SIGTERM else 0.5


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
    owner, router, _ = cluster.wait_for_group("app")
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    sample_s = min(measure_call(lambda: cluster.execute_sql("app", build_write(3_000_000)))[0] for _ in range(3))
    sql = build_write(int(3_000_000 * WRITE_DURATION_S / sample_s))
    latencies, failures, reports = [], [], []

    def send_writes(stopped):
        while not stopped.is_set():
            latencies.append(measure_call(lambda: cluster.execute_sql("app", sql, via=router))[0])

    def write_by_sql_id():
        stream = cluster.open_stream("app", router)
        stream.send_pipeline([{"type": "store_sql", "sql_id": 1, "sql": "INSERT INTO totals VALUES (1)"}])
        [result, _] = stream.send_pipeline([{"type": "execute", "stmt": {"sql_id": 1}}, {"type": "close"}])
        if result["type"] == "error":
            raise RequestError(result["error"]["code"], result["error"]["message"])

    operations = {
        "the same write as text": lambda: cluster.execute_sql("app", "INSERT INTO totals VALUES (1)", via=router),
        "write by sql_id": write_by_sql_id,
        "restore in place": lambda: cluster.call_admin("POST", "tenants/app/restore", {"txid": txid}, router),
        "deletion": lambda: cluster.call_admin("DELETE", "tenants/app", via=router),
    }
    if IS_SIGTERM:
        operations = {"SIGTERM": lambda: owner.stop_process(signal.SIGTERM)}
    for name, operation in operations.items():
        stopped = threading.Event()
        writers = [threading.Thread(target=send_writes, args=[stopped]) for _ in range(1 if is_control else 2)]
        for writer in writers:
            writer.start()
        time.sleep(1)
        duration_s, error = measure_call(operation)
        stopped.set()
        for writer in writers:
            writer.join()
        if IS_SIGTERM and duration_s > 55:
            error = f"the handover timed out: {owner.log_path.read_text().splitlines()[-1]}"
        reports.append(f"{name}: {duration_s:.1f} s, {error or 'success'}")
        failures += [name] if error else []
    report = f"{'; '.join(reports)}; the slowest write took {max(latencies):.1f} s, with its wait"
    if failures:
        raise BugFound(f"expected each operation to get the write lock; {report}")
    return report


run_case(run_scenario)
