"""Writes that wait for a takeover are not subject to the tenant's limit of 1,024 requests in progress.

Trigger: the store stalls below a tenant's prefix, its owner and standby are killed, and 3,000 writes arrive.

Expected: at most 1,024 writes wait, and the others get `OVERLOADED`. `--control` kills no server.
`--large` sends pipelines of 100 KB, to show the servers' memory.
"""

import json
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BugFound, Case, Cluster, RequestError, Server, run_case, send_request

CASES = [Case(bug=260)]

WRITE_COUNT = 3000
SEND_SECONDS = 6
TENANT = "limited"


def read_peak_mib(server: Server) -> int:
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


def check_admission(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", "2")
    servers = cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "64MiB", "--takeover-timeout", "2s")
    cluster.call_admin("PUT", f"tenants/{TENANT}")
    cluster.execute_sql(TENANT, "CREATE TABLE t(value)")
    time.sleep(3)
    group = cluster.wait_for_group(TENANT)
    router = next(server for server in servers if server not in group)
    requests = [{"type": "execute", "stmt": {"sql": "INSERT INTO t VALUES (1)"}}] * (
        1500 if "--large" in sys.argv else 1
    )
    body = json.dumps({"requests": [*requests, {"type": "close"}]}).encode()
    cluster.set_store_faults({"kind": "stall", "key_contains": f"{TENANT}/log/"})
    if not is_control:
        for server in group[:2]:
            server.stop_process()
    started_at = time.monotonic()

    def send_write(index: int) -> tuple[str, float, float]:
        time.sleep(max(0, started_at + index * SEND_SECONDS / WRITE_COUNT - time.monotonic()))
        sent_at = time.monotonic()
        try:
            status, response = send_request("POST", f"{router.url}/t/{TENANT}/v3/pipeline", body)
            outcome = "ok" if status == 200 else response["code"]
        except RequestError as error:
            outcome = error.code
        return outcome, sent_at, time.monotonic()

    pending = ThreadPoolExecutor(WRITE_COUNT).map(send_write, range(WRITE_COUNT))
    time.sleep(max(2, started_at + SEND_SECONDS + 2 - time.monotonic()))
    sampled_at = time.monotonic()
    peaks = [read_peak_mib(server) for server in [*group, router] if server.is_running()]
    cluster.set_store_faults()
    results = list(pending)
    waiting_count = sum(sent_at < sampled_at - 1.5 and ended_at > sampled_at for _, sent_at, ended_at in results)
    summary = f"{waiting_count} writes in progress; {dict(Counter(result[0] for result in results))}; peak MiB {peaks}"
    if waiting_count > 1100:
        raise BugFound(f"expected at most 1,024 writes in progress, got {summary}")
    return summary


run_case(check_admission)
