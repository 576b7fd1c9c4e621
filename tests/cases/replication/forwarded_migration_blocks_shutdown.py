"""A server that only forwards a long schema change with a timed key fails at its shutdown timeout."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS
from support.http import build_pipeline, send_http
from support.sql import generate_series
from support.tenant import start_group

CASES = [Case(bug=531)]
RESOURCES = Resources(seconds=45, cores=1)
PIPELINE = build_pipeline(f"CREATE TABLE copy AS {generate_series(10**12)} SELECT count(*) FROM series")


def check_shutdown(cluster: Cluster, is_control: bool) -> str:
    owner, _, router = start_group(cluster, *SMALL_SERVER_FLAGS, "--shutdown-timeout", "32s")
    time_ms = time.time_ns() // 10**6
    headers = {"Idempotency-Key": "a", "Pagefill-Attempt": f"first; time={time_ms}; deadline={time_ms + 120_000}"}
    url = f"{(owner if is_control else router).url}/t/app/v3/keyed/pipeline"
    request = ThreadPoolExecutor().submit(send_http, "POST", url, PIPELINE, headers=headers, timeout=60)
    wait_until(lambda: cluster.call_admin("GET", "tenants/app", via=owner)["schema_change"], "the schema change")
    router.stop_process(signal.SIGTERM)
    if router.process.returncode != 0:
        raise BugFound(f"expected exit status 0, got {router.process.returncode}")
    assert is_control or request.result().get_error_code() == "OUTCOME_UNKNOWN", request.result()
    return "the router exited with 0"


run_case(check_shutdown)
