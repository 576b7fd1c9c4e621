"""`pagefill proxy` continues a transaction, or a stream with state, of a deleted tenant in a new one of that name.

`--control` sends the requests to a server instead, which answers `STREAM_EXPIRED`.
"""

from harness import BINARY, BugFound, Case, Cluster, RequestError, Stream, run_case, send_request, wait_until
from support.cluster import SMALL_SERVER_FLAGS, create_tenant

CASES = [Case()]
PROXY_URL = "http://127.0.0.1:8000"


def check_new_tenant(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    owner, _, _ = create_tenant(cluster, "app")
    cluster.start_process("proxy", [BINARY, "proxy", "--url", owner.url])
    wait_until(lambda: send_request("GET", f"{PROXY_URL}/health"), "the proxy")

    url = f"{owner.url if is_control else PROXY_URL}/t/app"
    stream, settings_stream = Stream(url), Stream(url)
    settings_stream.execute_sql("PRAGMA recursive_triggers = ON")
    stream.execute_sql("BEGIN IMMEDIATE")
    stream.execute_sql("INSERT INTO t(value) VALUES ('old')")
    cluster.call_admin("DELETE", "tenants/app")
    create_tenant(cluster, "app")
    errors = []
    for old_stream, sql in [(stream, "COMMIT"), (settings_stream, "INSERT INTO t(value) VALUES ('settings')")]:
        try:
            old_stream.execute_sql(sql, close=True)
        except RequestError as error:
            errors.append(str(error))
    if rows := cluster.execute_sql("app", "SELECT value FROM t"):
        raise BugFound(f"the new tenant has the deleted tenant's rows: {rows}")
    if sum("STREAM_EXPIRED" in error for error in errors) != 2:
        raise BugFound(f"expected STREAM_EXPIRED for both streams, got {errors}")
    return "the new tenant is empty"


run_case(check_new_tenant)
