"""A revoked token learns its tenant's route from a server that reaches neither the store nor the tenant's servers.

Expected: no response to a revoked token has a route. `--control` has no outage.
"""

from harness import BugFound, Case, Cluster, run_case
from support.authentication import create_tenant, issue_token, start_cluster
from support.http import build_pipeline, send_http

CASES = [Case(bug=358)]
ROUTE_HEADER = "x-pagefill-route"


def check_route(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster, 4)
    revoked_token = create_tenant(cluster, "acme")
    cluster.call_admin("POST", "tenants/acme/revoke")
    group = cluster.wait_for_group("acme")
    router = next(server for server in servers if server not in group)
    cluster.execute_sql("acme", "SELECT 1", via=router, token=issue_token(cluster, "acme"))
    if not is_control:
        cluster.set_store_faults({"kind": "down"})
        cluster.isolate_servers(router)
    url = f"{router.url}/t/acme/v3/pipeline"
    response = send_http("POST", url, build_pipeline("SELECT 1"), revoked_token, {ROUTE_HEADER: "none"})
    if (route := response.headers.get(ROUTE_HEADER, "none")) != "none":
        raise BugFound(f"expected no route for a revoked token, got HTTP {response.status} with {route}")
    return f"HTTP {response.status} had no route"


run_case(check_route)
