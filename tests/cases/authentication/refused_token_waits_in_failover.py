"""After a write is abandoned under a revoked token while the owner is silent, that token's requests wait on the proxy.

The settlement's first copy stays open on that owner, so the refusal of its second copy does not end it.
Expected: `AUTH_JWT_INVALID` at once, so that the client can renew its token. `--control` abandons a read instead.
"""

import signal
import time

from harness import BugFound, Case, Cluster, run_case
from support.authentication import create_tenant, issue_token, start_cluster
from support.http import send_pipeline
from support.proxy import start_proxy_server

CASES = [
    Case(
        bug=554,
        expected_failure="expected AUTH_JWT_INVALID",
        intermittent="the write must leave the proxy within 10 ms",
    )
]


def check_proxy(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster, 4, "--wal-size", "8MiB")
    revoked_token, proxy = create_tenant(cluster, "app"), start_proxy_server(cluster)
    cluster.call_admin("POST", "tenants/app/revoke", {})
    token = issue_token(cluster, "app")
    for _ in range(10):
        send_pipeline(proxy, "app", "INSERT INTO t VALUES (1)", token=token)
    owner = cluster.servers[cluster.call_admin("GET", "tenants/app")["owner"]]
    owner.process.send_signal(signal.SIGSTOP)
    sql = "SELECT * FROM t" if is_control else "INSERT INTO t VALUES (2)"
    send_pipeline(proxy, "app", sql, token=revoked_token, timeout=0.01)
    other = next(server for server in servers if server is not owner)
    cluster.execute_sql("app", "INSERT INTO t VALUES (3)", token=token, via=other)
    assert not send_pipeline(proxy, "app", "SELECT * FROM t", token=token, timeout=70).get_error_code()
    started_at = time.monotonic()
    error_code = send_pipeline(proxy, "app", "SELECT * FROM t", token=revoked_token, timeout=10).get_error_code()
    owner.process.send_signal(signal.SIGCONT)
    if error_code != "AUTH_JWT_INVALID":
        raise BugFound(f"expected AUTH_JWT_INVALID, got {error_code} within 10 s")
    return f"the refusal took {time.monotonic() - started_at:.2f} s"


run_case(check_proxy)
