"""Without a token, anyone learns which tenants exist and counts their commits.

Trigger: `POST /t/TENANT/v3/keyed/pipeline` with no token, or with another tenant's. The 401 or 403 has the header
`Pagefill-Position: EPOCH.TXID` if the server has a route for the tenant.

Expected (S2): a tenant's token covers only that tenant, and this endpoint needs one. So the refusal is the same for
every name, before and after commits. `--control` uses `v3/pipeline`.
"""

from harness import BugFound, Case, Cluster, run_case
from support.authentication import create_tenant, start_cluster
from support.http import build_pipeline, send_http

CASES = [Case(bug=358)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    (server,) = start_cluster(cluster, 1)
    token, other_token = create_tenant(cluster, "acme"), create_tenant(cluster, "other")
    path = "v3/pipeline" if is_control else "v3/keyed/pipeline"

    def read_position(tenant: str, token: str | None) -> str | None:
        response = send_http("POST", f"{server.url}/t/{tenant}/{path}", build_pipeline("SELECT 1"), token)
        assert response.status in (401, 403), response
        return response.headers.get("pagefill-position")

    positions = {"absent tenant": read_position("absent", None), "before": read_position("acme", None)}
    for _ in range(7):
        cluster.execute_sql("acme", "INSERT INTO t VALUES (1)", token=token)
    positions["after 7 commits"] = read_position("acme", None)
    positions["with another tenant's token"] = read_position("acme", other_token)
    if len(set(positions.values())) > 1:
        raise BugFound(f"expected refusals that reveal nothing of the tenant; Pagefill-Position was {positions}")
    return "the refusals were equal"


run_case(run_scenario)
