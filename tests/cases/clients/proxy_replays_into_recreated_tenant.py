"""`pagefill proxy` replays a transaction of a deleted tenant in a new tenant of the same name.

`--control` sends the transaction to a server instead, which answers `STREAM_EXPIRED`.
"""

import contextlib

from harness import BINARY, BugFound, Case, Cluster, RequestError, Stream, run_case, send_request, wait_until
from support.cluster import SMALL_SERVER_FLAGS, create_tenant

CASES = [Case(expected_failure="the new tenant has the deleted tenant's rows")]
PROXY_URL = "http://127.0.0.1:8000"


def check_new_tenant(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    owner, _, _ = create_tenant(cluster, "app")
    cluster.start_process("proxy", [BINARY, "proxy", "--url", owner.url])
    wait_until(lambda: send_request("GET", f"{PROXY_URL}/health"), "the proxy")

    stream = Stream(f"{owner.url if is_control else PROXY_URL}/t/app")
    stream.execute_sql("BEGIN IMMEDIATE")
    stream.execute_sql("INSERT INTO t(value) VALUES ('old')")
    cluster.call_admin("DELETE", "tenants/app")
    create_tenant(cluster, "app")
    with contextlib.suppress(RequestError):
        stream.execute_sql("COMMIT", close=True)
    if rows := cluster.execute_sql("app", "SELECT value FROM t"):
        raise BugFound(f"the new tenant has the deleted tenant's rows: {rows}")
    return "the new tenant is empty"


run_case(check_new_tenant)
