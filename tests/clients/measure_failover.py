"""Times what an application sees when the server that it calls crashes or freezes.

Usage: measure_failover.py PATH_TO_PAGEFILL [ROUND_COUNT]

Each tenant has one client, which repeats one kind of call. A sample is the time that the client waits
after the fault, until its first call has ended. For a transaction, that is the whole transaction,
without its pauses. Every tenant's counter is checked at the end.
"""

import http.client
import itertools
import json
import signal
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pagefill

from cluster import Cluster, start_cluster

KINDS = ("read", "write", "transaction")
TENANT_COUNT = 72
PAUSE_SECONDS = 0.02
SCHEMA = "CREATE TABLE counter AS SELECT 0 AS value"
READ, WRITE = "SELECT value FROM counter", "UPDATE counter SET value = value + 1"
Execute = Callable[[str], Any]


def connect_through_proxy(address: str, tenant: str, token: str) -> Execute:
    connection, baton = http.client.HTTPConnection(address), None

    def execute(sql: str) -> Any:
        nonlocal baton
        body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": sql}}], "baton": baton})
        headers = {"Authorization": f"Bearer {token}"}
        connection.request("POST", f"/t/{tenant}/v2/pipeline", body.encode(), headers)
        response = json.loads(connection.getresponse().read())
        baton, rows = response["baton"], response["results"][0]["response"]["result"]["rows"]
        return int(rows[0][0]["value"]) if rows else None

    return execute


def connect_driver(cluster: Cluster, tenant: str, token: str) -> Execute:
    urls = ",".join(f"http://{address}/t/{tenant}/" for address in cluster.addresses.values())
    connection = pagefill.connect(urls, token, isolation_level=None)
    return lambda sql: (connection.execute(sql).fetchone() or [None])[0]


def run_round(binary: str, fault: signal.Signals) -> list[tuple[str, float]]:
    """Returns the name and the milliseconds of each sample. An error ends the program."""
    with start_cluster(binary) as cluster, ThreadPoolExecutor(TENANT_COUNT) as executor:
        proxy_address = cluster.start_proxy(*cluster.addresses.values())
        barrier, fault_times = threading.Barrier(TENANT_COUNT + 1, timeout=120), list[float]()

        def run_client(index: int) -> tuple[str, float] | None:
            tenant, kind, uses_proxy = f"tenant-{index}", KINDS[index % 3], index % 6 < 3
            cluster.call_tenant_api("PUT", "a", tenant=tenant)
            token = cluster.create_token(tenant)
            if uses_proxy:
                execute = connect_through_proxy(proxy_address, tenant, token)
            else:
                execute = connect_driver(cluster, tenant, token)
            execute(SCHEMA)
            while (status := cluster.get_status("a", tenant))["standby"] is None:
                time.sleep(0.1)
            barrier.wait()
            statements = {"read": [READ], "write": [WRITE]}.get(
                kind, ["BEGIN IMMEDIATE", READ, WRITE, "COMMIT"]
            )
            for call_count in itertools.count(1):
                wait_seconds, is_affected = 0.0, False
                for sql in statements:
                    time.sleep(PAUSE_SECONDS)
                    started_at = time.monotonic()
                    execute(sql)
                    if fault_times:
                        wait_seconds += time.monotonic() - max(started_at, fault_times[0])
                        is_affected |= started_at > fault_times[0] or wait_seconds > 0.01
                if is_affected:
                    assert execute(READ) == (0 if kind == "read" else call_count), tenant
                    name = f"{'proxy' if uses_proxy else 'driver'}, {kind}"
                    return (name, 1000 * wait_seconds) if status["owner"] == "c" else None
            return None

        futures = [executor.submit(run_client, index) for index in range(TENANT_COUNT)]
        barrier.wait()
        time.sleep(6)
        cluster.processes["c"].send_signal(fault)
        fault_times.append(time.monotonic())
        return [sample for future in futures if (sample := future.result())]


def main() -> None:
    round_count = int(sys.argv[2]) if len(sys.argv) > 2 else 3
    samples: dict[str, list[float]] = defaultdict(list)
    for _, fault in itertools.product(range(round_count), (signal.SIGKILL, signal.SIGSTOP)):
        for name, duration_ms in run_round(sys.argv[1], fault):
            samples[f"{fault.name}, {name}"].append(duration_ms)
    for name, durations in sorted(samples.items()):
        median = sorted(durations)[len(durations) // 2]
        print(f"{name}: {len(durations)} samples, median {median:.0f}, max {max(durations):.0f} ms")


if __name__ == "__main__":
    main()
