"""Beside a server of 2c31e40, recreated tenants are still listed as `unconfirmed`.

Expected (docs/http-api.md): `closed`. `TENANT_COUNT` and `DELAY_MS` set the tenants and the store's added latency.
`--control` runs the current build on every server.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, STORE_URL, BugFound, Case, run_case, send_request

CASES = [Case(bug=165)]

FLAGS = ("--worker-threads", "2", "--wal-size", "8MiB")
TENANT_COUNT, DELAY_MS = int(os.environ.get("TENANT_COUNT", "1")), int(os.environ.get("DELAY_MS", "1000"))


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_server("old", *FLAGS, binary=BINARY if is_control else os.environ["PAGEFILL_PREVIOUS_BINARY"])
    tenants = [f"app-{index}" for index in range(TENANT_COUNT)]

    def create_tenant(tenant):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t (value)")

    def recreate_tenant(tenant):
        cluster.call_admin("DELETE", f"tenants/{tenant}")
        cluster.call_admin("PUT", f"tenants/{tenant}")

    def count_reads():
        return send_request("GET", f"{STORE_URL}/_stats")[1]["get_count"]

    list(ThreadPoolExecutor(16).map(create_tenant, tenants))
    server = cluster.start_servers(2, *FLAGS)[0]
    time.sleep(3)
    list(ThreadPoolExecutor(32).map(recreate_tenant, tenants))
    time.sleep(3)
    if DELAY_MS:
        cluster.set_store_faults({"kind": "slow", "delay_ms": DELAY_MS})
    results = []
    for _ in range(3):
        started_at, read_count = time.monotonic(), count_reads()
        states = Counter(tenant["state"] for tenant in cluster.call_admin("GET", "tenants", via=server))
        results.append((dict(states), round(time.monotonic() - started_at, 1), count_reads() - read_count))
        print(results[-1], flush=True)
    if any("unconfirmed" in states for states, _, _ in results):
        raise BugFound(f"expected only closed tenants; got (states, seconds, GETs) {results}")
    return str(results)


run_case(run_scenario)
