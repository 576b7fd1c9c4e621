"""A delay of 50 ms between two repetitions of a keyed pipeline leaves that pipeline partly applied.

The pipeline has an INSERT, a slow statement and another INSERT, each a transaction. Its client has a timeout of 2.5 s,
and then repeats it under its `Idempotency-Key`. Another client reads once. The first disconnect has a grace period of
1 s, and the second has none. No server fails. `--control` omits the read.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.http import build_pipeline, send_http
from support.sql import generate_series, list_outcomes, try_sql
from support.tenant import raise_cpu_quota, start_tenant_server

CASES = [Case(bug=538)]
RESOURCES = Resources(seconds=40)
CLIENT_TIMEOUT_SECONDS, RETRY_DELAY_SECONDS, MAX_ATTEMPT_COUNT = 2.5, 0.05, 40
THROTTLED_ATTEMPT_COUNT = 4
SLOW_STATEMENT = f"CREATE TABLE totals AS {generate_series(20_000_000)} SELECT count(*) FROM series"
PIPELINE = build_pipeline("INSERT INTO t VALUES ('first')", SLOW_STATEMENT, "INSERT INTO t VALUES ('last')")


def check_pipeline(cluster: Cluster, is_control: bool) -> str:
    server = start_tenant_server(cluster, "CREATE TABLE t(value)")
    # The statement would last over 30 s at this quota, and ends about 3 s after the quota is raised.
    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": 0.08})
    url, headers = f"{server.url}/t/app/v3/pipeline", {"Idempotency-Key": "a"}
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        if attempt_index == 1 and not is_control:
            ThreadPoolExecutor().submit(try_sql, cluster, "app", "SELECT count(*) FROM t")
        if attempt_index == THROTTLED_ATTEMPT_COUNT:
            ThreadPoolExecutor().submit(raise_cpu_quota, cluster, server)
        response = send_http("POST", url, PIPELINE, headers=headers, timeout=CLIENT_TIMEOUT_SECONDS)
        if response.status == 200:
            break
        time.sleep(RETRY_DELAY_SECONDS)
    assert response.status == 200, response
    assert attempt_index >= 2, "the pipeline ended before the second disconnect"
    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": 4})
    rows = wait_until(lambda: cluster.execute_sql("app", "SELECT value FROM t"), "a read")
    outcomes = list_outcomes(response.decode_json()["results"])
    summary = f"the rows {rows} and the results {outcomes} at attempt {attempt_index + 1}"
    if len(rows) != 2:
        raise BugFound(f"expected the whole pipeline, got {summary}")
    return summary


run_case(check_pipeline)
