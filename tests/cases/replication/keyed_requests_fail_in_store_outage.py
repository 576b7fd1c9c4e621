"""In a store outage, a `replicated` tenant fails every request with an `Idempotency-Key`, also reads of local pages.

The tenant has had over 2,048 commits, and was closed as idle and opened again. All three servers run, and requests
without a key succeed. `--control` sends one keyed request between the reopening and the outage.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.http import build_pipeline, send_http

CASES = [Case(bug=399)]
RESOURCES = Resources(seconds=70)
WRITE, READ = "INSERT INTO t (value) VALUES ('paid')", "SELECT count(*) FROM t"


def check_keyed_requests(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    [router, *_] = cluster.start_servers(3, *SMALL_SERVER_FLAGS, "--tenant-idle-timeout", "5s")
    create_tenant(cluster, "app", "replicated")

    def send_sql(sql: str, key: str | None = None) -> str:
        started_at, headers = time.monotonic(), {"Idempotency-Key": key} if key else {}
        response = send_http("POST", f"{router.url}/t/app/v3/pipeline", build_pipeline(sql), headers=headers)
        return "ok" if response.status == 200 else f"{response.text} after {time.monotonic() - started_at:.1f} s"

    with ThreadPoolExecutor(8) as executor:
        assert set(executor.map(send_sql, [WRITE] * 2100)) == {"ok"}
    wait_until(lambda: cluster.call_admin("GET", "tenants")[0]["owner"] is None, "the closure")
    time.sleep(2)
    assert send_sql(WRITE) == "ok"

    def is_ready() -> bool:
        status = cluster.call_admin("GET", "tenants/app")
        return send_sql(READ) == "ok" and status["is_replicating"] and status["state"] == "complete"

    wait_until(is_ready, "a complete file and replication")
    if is_control:
        assert send_sql(READ, "before-the-outage") == "ok"
    cluster.set_store_faults({"kind": "down"})
    with ThreadPoolExecutor(2) as executor:
        keyed_results = executor.map(send_sql, [WRITE, READ], ["write", "read"])
        time.sleep(3)
        assert (plain_results := [send_sql(WRITE), send_sql(READ)]) == ["ok", "ok"], plain_results
        write_result, read_result = keyed_results
    if (write_result, read_result) != ("ok", "ok"):
        raise BugFound(
            f"expected keyed requests to succeed like those without a key; the write got {write_result}, and the read "
            f"got {read_result}"
        )
    return "keyed requests succeed during the outage"


run_case(check_keyed_requests)
