"""A write that is abandoned under a refused token still blocks its tenant on the proxy, if the owner has fallen silent.

The settlement's first copy stays open on that owner, so the refusal of its second copy does not end it.
Expected: a client with a valid token is answered by the new owner. `--control` abandons a write with a valid token.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.authentication import create_tenant, start_cluster
from support.http import send_pipeline
from support.proxy import start_proxy_server

CASES = [Case(bug=554)]


def check_proxy(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster, 4, "--wal-size", "8MiB")
    token, proxy = create_tenant(cluster, "app"), start_proxy_server(cluster)
    for _ in range(10):
        send_pipeline(proxy, "app", "INSERT INTO t VALUES (1)", token=token)
    owner = cluster.servers[cluster.call_admin("GET", "tenants/app")["owner"]]
    owner.process.send_signal(19)
    send_pipeline(proxy, "app", "INSERT INTO t VALUES (2)", token=token if is_control else "invalid", timeout=0.01)
    other = next(server for server in servers if server is not owner)
    cluster.execute_sql("app", "INSERT INTO t VALUES (3)", token=token, via=other)
    started_at = time.monotonic()
    error_code = send_pipeline(proxy, "app", "SELECT * FROM t", token=token, timeout=15).get_error_code()
    owner.process.send_signal(18)
    if error_code:
        raise BugFound(f"a direct write succeeded, but a read through the proxy got {error_code} within 15 s")
    return f"the read took {time.monotonic() - started_at:.2f} s"


run_case(check_proxy)
