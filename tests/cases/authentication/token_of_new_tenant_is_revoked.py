"""A token that is issued from the key file after a tenant's creation is refused permanently.

A deletion revokes the name's tokens up to 2 s ahead, and the handler of DELETE waits for that time. By default,
one server of `0059abb1` receives the DELETE of a tenant whose owner is upgraded. With `--disconnect`, all servers are
upgraded, and the client's DELETE times out, so it polls until the tenant is gone. Then it creates the tenant again,
and issues a token. Expected: the token works. `--control` waits for the response of an upgraded server.
"""

import os
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request, wait_until
from support.authentication import create_tenant, start_cluster
from support.cluster import SMALL_SERVER_FLAGS, wait_for_members
from support.tenant import try_statement

CASES = [Case(bug=450), Case(bug=450, flags="--disconnect")]


def check_token(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1, "--wal-size", "8MiB")
    create_tenant(cluster, "app")
    url = f"{server.url}/admin/v1/tenants/app"
    if is_control:
        cluster.call_admin("DELETE", "tenants/app")
    elif "--disconnect" in sys.argv:
        try:
            send_request("DELETE", url, token=cluster.admin_token, timeout=0.7)
        except RequestError:
            wait_until(lambda: send_request("GET", url, token=cluster.admin_token)[0] == 404, "the deletion")
    else:
        old_server = cluster.start_server("s2", *SMALL_SERVER_FLAGS, binary=os.environ["PAGEFILL_PREVIOUS_BINARY"])
        wait_for_members(cluster, [server, old_server])
        assert cluster.call_admin("GET", "tenants/app")["owner"] == server.node_id
        cluster.call_admin("DELETE", "tenants/app", via=old_server)
    cluster.call_admin("PUT", "tenants/app")
    token = cluster.run_cli("token", "app", *cluster.auth_flags).stdout.strip()
    time.sleep(3)
    if (result := try_statement(cluster, "SELECT 1", token=token)) != [(1,)]:
        raise BugFound(f"expected a row for a token that was issued after the creation, got {result}")
    return "the token works"


run_case(check_token)
