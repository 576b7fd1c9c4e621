"""Repeats of a request with an `Idempotency-Key` use CPU that no quota, admission or usage report counts.

Trigger: a tenant with a CPU quota of 0.05 cores has one keyed request with a 16 MB response. Four clients repeat it.

Expected (O7, O1): "Over it, statements slow down, and are refused". The case allows 0.5 cores, ten times the quota.
`--control` sends the same request without a key.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case
from support.authentication import create_tenant, start_cluster
from support.http import build_pipeline, send_http
from support.processes import get_cpu_seconds

CASES = [Case(bug=378)]
RESOURCES = Resources(cores=3)
DURATION_SECONDS = 8
MAX_CORES = 0.5


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    (server,) = start_cluster(cluster, 1)
    token = create_tenant(cluster, "acme", cpu_quota=0.05)
    body = build_pipeline("DELETE FROM t", "SELECT hex(randomblob(8000000))")
    headers = {} if is_control else {"Idempotency-Key": "same"}

    def repeat_request(deadline: float) -> Counter[int]:
        statuses: Counter[int] = Counter()
        while not statuses or time.monotonic() < deadline:
            status = send_http("POST", f"{server.url}/t/acme/v3/pipeline", body, token, headers).status
            statuses[status] += 1
            time.sleep(0.05 if status == 429 else 0)
        return statuses

    assert repeat_request(0) == {200: 1}
    initial_seconds, started_at = get_cpu_seconds(server), time.monotonic()
    with ThreadPoolExecutor(4) as executor:
        statuses = sum(executor.map(repeat_request, [started_at + DURATION_SECONDS] * 4), Counter())
    cpu_seconds = get_cpu_seconds(server) - initial_seconds
    cores = cpu_seconds / (time.monotonic() - started_at)
    counted_ms = cluster.call_admin("GET", "usage?tenant=acme")["tenants"][0]["cpu_ms"]
    summary = f"the server used {cores:.2f} cores for {dict(statuses)}; `usage` has {counted_ms / 1000:.2f} of {cpu_seconds:.1f} s"
    if cores > MAX_CORES:
        raise BugFound(f"expected at most {MAX_CORES} cores under a quota of 0.05; {summary}")
    return summary


run_case(run_scenario)
