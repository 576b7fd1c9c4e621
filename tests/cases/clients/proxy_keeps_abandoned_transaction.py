"""A transaction that its client abandons behind `pagefill proxy` never reaches the idle timeout, and keeps the write lock.

The client begins a transaction, inserts a row, sends one more request and disappears. That request is a read-only cursor,
or with `--key` a pipeline with the application's `Idempotency-Key`. `--control` sends a pipeline without a key instead.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.http import build_pipeline, send_http
from support.proxy import start_tenant_proxy
from support.sql import try_sql
from support.tenant import start_group

CASES = [
    Case(bug=516),
    Case(bug=516, flags="--key"),
]
IDLE_SECONDS = 7


def check_idle_timeout(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    url, has_key = start_tenant_proxy(cluster), "--key" in sys.argv and not is_control
    body = build_pipeline("BEGIN IMMEDIATE", "INSERT INTO t VALUES (1, 'abandoned')", close=False)
    response = send_http("POST", f"{url}v3/pipeline", body, headers={"Idempotency-Key": "first"} if has_key else {})
    assert response.get_error_code() is None, response
    if not has_key:
        baton, query = response.decode_json()["baton"], "SELECT count(*) FROM t"
        if is_control:
            response = send_http("POST", f"{url}v3/pipeline", build_pipeline(query, baton=baton, close=False))
        else:
            cursor = {"baton": baton, "batch": {"steps": [{"stmt": {"sql": query}}]}}
            response = send_http("POST", f"{url}v3/cursor", cursor)
        assert response.status == 200 and "error" not in response.text.replace('"step_errors"', ""), response
    idle_since = time.monotonic()
    time.sleep(IDLE_SECONDS)
    result = try_sql(cluster, "app", "INSERT INTO t VALUES (2, 'other')", via=owner)
    if isinstance(result, RequestError):
        raise BugFound(
            f"expected the idle transaction to expire after 5 s; another client's write failed "
            f"{time.monotonic() - idle_since:.0f} s after its last request: {result}"
        )
    return "the other client's write succeeded"


run_case(check_idle_timeout)
