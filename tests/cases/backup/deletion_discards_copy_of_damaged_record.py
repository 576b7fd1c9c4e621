"""A deletion behind a damaged log record leaves a tenant that can be neither used nor deleted.

The running owner still has every commit, so a snapshot would repair the backup. The deletion checks only for a lost
record, writes its seal, and closes the owner's copy. Expected, as for a lost record: it fails with nothing applied,
and succeeds after a snapshot. `--control` takes the snapshot before the first deletion.
"""

from harness import BugFound, Case, Cluster, run_case
from support.http import send_http
from support.store import list_log_keys, send_object_request
from support.tenant import start_tenant_server

CASES = [Case(bug=545)]


def check_deletion(cluster: Cluster, is_control: bool) -> str:
    server = start_tenant_server(cluster, "CREATE TABLE t(x)", "CREATE TABLE padding AS SELECT randomblob(1000000)")
    cluster.call_admin("POST", "tenants/app/snapshot")
    for _ in range(3):
        cluster.execute_sql("app", "INSERT INTO t VALUES ('paid')")
    key = list_log_keys("app")[-1]
    send_object_request("PUT", "pagefill", key, send_object_request("GET", "pagefill", key)[:-9])
    url, results = f"{server.url}/admin/v1/tenants/app", []
    for method, path in [("DELETE", ""), ("POST", "/snapshot"), ("DELETE", "")][is_control:]:
        response = send_http(method, url + path)
        results.append(f"{method}{path}: {response.get_error_code() or 'ok'}")
        if method == "DELETE" and response.status < 300:
            return f"the tenant is deleted: {results}"
    raise BugFound(f"expected a deletion after the snapshot, got {results}")


run_case(check_deletion)
