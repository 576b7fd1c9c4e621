"""After a restart, a tenant's first write with an `Idempotency-Key` loads every response of the last 10 minutes at once.

Trigger: a tenant with a size quota of 1 MiB makes 2,200 commits, and then 700 keyed requests that each may write and
return 1.5 MB. Its server restarts. One small write with a new key follows. No limit bounds the recorded responses.

Expected (docs/operations.md, Sizing; O6): memory within `--page-memory` (256 MiB here) and the requests in flight.
The case allows 768 MiB. `--control` returns 1 KB for each request.
"""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BugFound, Case, Cluster, Resources, Server, run_case
from support.authentication import create_tenant, start_cluster
from support.http import build_pipeline, send_http

CASES = [Case(bug=377)]
RESOURCES = Resources(seconds=60, cores=2, memory_gib=6)
FLAGS = ["--page-memory", "256MiB"]
MAX_PEAK_MIB = 768


def read_peak_mib(server: Server) -> int:
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{server.process.pid}/status").read_text())[0]) >> 10


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    (server,) = start_cluster(cluster, 1, *FLAGS)
    token = create_tenant(cluster, "acme", size_quota="1MiB")

    def send_keyed_write(key: str, byte_count: int) -> int:
        body = build_pipeline("UPDATE t SET value = value + 1 WHERE rowid = 1", f"SELECT randomblob({byte_count})")
        return send_http("POST", f"{server.url}/t/acme/v3/pipeline", body, token, {"Idempotency-Key": key}).status

    with ThreadPoolExecutor(64) as executor:
        list(executor.map(lambda _: cluster.execute_sql("acme", "INSERT INTO t VALUES (1)", token=token), range(2200)))
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda index: send_keyed_write(f"key{index}", 1000 if is_control else 1_500_000), range(700)))
    cluster.call_admin("POST", "tenants/acme/compact")
    first_peak_mib = read_peak_mib(server)
    server.stop_process(signal.SIGTERM)
    cluster.start_server("s1", "--worker-threads", 4, *FLAGS)
    cluster.execute_sql("acme", "INSERT INTO t VALUES (1)", token=token)
    initial_mib, started_at = read_peak_mib(server), time.monotonic()
    status = send_keyed_write("new", 1)
    duration, peak_mib = time.monotonic() - started_at, read_peak_mib(server)
    assert status == 200, status
    summary = f"one keyed write took {duration:.1f} s, and raised the server from {initial_mib} to {peak_mib} MiB"
    if peak_mib > MAX_PEAK_MIB:
        raise BugFound(
            f"expected at most {MAX_PEAK_MIB} MiB; {summary}; the first process peaked at {first_peak_mib} MiB"
        )
    return f"{summary}; the first process peaked at {first_peak_mib} MiB"


run_case(run_scenario)
