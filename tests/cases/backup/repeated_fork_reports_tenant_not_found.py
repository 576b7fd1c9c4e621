"""The repeat of a fork that has succeeded gets `TENANT_NOT_FOUND` once its source is deleted.

Trigger: the response to a creation with `seed` is lost, and the source is deleted before the client repeats it.

Expected (docs/http-api.md: "After any error, repeat the request"; docs/guarantees.md: any error but `OUTCOME_UNKNOWN`
means not applied): `TENANT_EXISTS`. `--control` keeps the source.
"""

from harness import BugFound, Case, Cluster, run_case, send_request
from support.cluster import start_cluster

CASES = [Case(bug=485)]


def check_repeat(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1)
    cluster.call_admin("PUT", "tenants/template")
    cluster.execute_sql("template", "CREATE TABLE t(value)", "INSERT INTO t VALUES (1)")
    body = {"seed": {"tenant": "template"}}
    cluster.call_admin("PUT", "tenants/app", body)
    if not is_control:
        cluster.call_admin("DELETE", "tenants/template")
    _, response = send_request("PUT", f"{server.url}/admin/v1/tenants/app", body)
    assert cluster.execute_sql("app", "SELECT value FROM t") == [(1,)]
    if response["code"] != "TENANT_EXISTS":
        raise BugFound(f"expected TENANT_EXISTS for a fork that exists, got {response['code']}: {response['message']}")
    return "the repeat got TENANT_EXISTS"


run_case(check_repeat)
