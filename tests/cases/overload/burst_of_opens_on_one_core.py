"""A burst of opens on too little CPU fails most of its requests, instead of completing some in order.

Trigger: the store and three servers share one core, and every tenant gets its first write at once.

Expected: each write succeeds or is refused with `OVERLOADED`. After the burst, a sample of the tenants must take a
write and have each acknowledged row. `--control` sends 32 writes at a time.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until

CASES = [Case(bug=260, excluded="its result depends on the load of the machine")]

TENANT_COUNT = 2500
SAMPLE_STRIDE = 25
CREATE_TABLE = "CREATE TABLE IF NOT EXISTS t AS SELECT 1 AS value"


def set_affinity(cluster: Cluster, cores: set[int]) -> None:
    for process in cluster.processes:
        assert process.poll() is None, f"{process.args} exited with {process.returncode}"
        for thread_id in os.listdir(f"/proc/{process.pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), cores)


def check_burst(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", "1")
    servers = cluster.start_servers(3, "--worker-threads", "1")
    indexes = range(TENANT_COUNT)
    list(ThreadPoolExecutor(128).map(lambda index: cluster.call_admin("PUT", f"tenants/app-{index}"), indexes))
    cores = os.sched_getaffinity(0)
    set_affinity(cluster, {max(cores)})

    def send_write(index: int) -> str:
        try:
            cluster.execute_sql(f"app-{index}", CREATE_TABLE, via=servers[index % len(servers)])
        except RequestError as error:
            return error.code
        return "ok"

    def check_tenant(index: int) -> None:
        tenant = f"app-{index}"
        wait_until(lambda: cluster.execute_sql(tenant, "PRAGMA user_version = 1", "SELECT 1"), tenant, 240)
        if outcomes[index] == "ok":
            rows = wait_until(lambda: cluster.execute_sql(tenant, "SELECT sum(value) FROM t"), tenant)
            if rows != [(1,)]:
                raise BugFound(f"expected the acknowledged row in {tenant}, got {rows}")

    outcomes = list(ThreadPoolExecutor(32 if is_control else TENANT_COUNT).map(send_write, indexes))
    counts, ended_at = dict(Counter(outcomes)), time.monotonic()
    set_affinity(cluster, cores)
    list(ThreadPoolExecutor(32).map(check_tenant, indexes[::SAMPLE_STRIDE]))
    summary = f"{counts}; the sample was correct {time.monotonic() - ended_at:.0f} s later"
    if counts.keys() - {"ok", "OVERLOADED"}:
        raise BugFound(f"expected only successes and OVERLOADED, got {summary}")
    return summary


run_case(check_burst)
