"""An upload whose admin token was signed by a retired key creates its tenant.

Trigger: step 5 of the key rotation ends while the server checks or stores an uploaded file. No fault.

Expected (crates/pagefill-server/README.md: "After a key is retired, running requests with its tokens commit nothing
more"): the upload fails, and the tenant does not exist. `--control` sends the end of the body after step 5.
"""

import http.client
import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.upload import build_database

CASES = [Case(bug=482)]

ROW_COUNT = 100
STORAGE_SECONDS = 15


def check_upload(cluster: Cluster, is_control: bool) -> str:
    key_path = cluster.enable_authentication()
    cluster.start_store("--no-fsync", "--stream-mb-per-s", 10)
    server = cluster.start_server("s1", "--worker-threads", 2)
    admin_flags = ["--url", server.url, *cluster.auth_flags]
    content = build_database(
        cluster,
        f"CREATE TABLE t(value); WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {ROW_COUNT}) "
        "INSERT INTO t SELECT randomblob(1000000) FROM n",
    )
    cluster.run_cli("key", "add", key_path)
    cluster.run_cli("key", "reload", *admin_flags)
    connection = http.client.HTTPConnection(f"{server.host}:8080", timeout=120)
    headers = {"Authorization": f"Bearer {cluster.admin_token}", "Content-Length": str(len(content))}
    connection.request("PUT", "/admin/v1/tenants/app/database", content[:-1], headers)
    if not is_control:
        connection.send(content[-1:])
    time.sleep(1)
    cluster.run_cli("key", "retire", key_path)
    cluster.run_cli("key", "reload", *admin_flags)
    retired_at = time.monotonic()
    cluster.admin_token = cluster.run_cli("token", "--admin", *cluster.auth_flags).stdout.strip()
    if is_control:
        connection.send(content[-1:])
    response = connection.getresponse()
    status, body = response.status, response.read()
    delay_seconds = time.monotonic() - retired_at
    # An upload that runs on would take this long at the store's rate.
    time.sleep(0 if is_control else max(0, STORAGE_SECONDS - delay_seconds))
    token = cluster.run_cli("token", "app", *cluster.auth_flags).stdout.strip()
    try:
        rows = cluster.execute_sql("app", "SELECT count(*) FROM t", token=token)
    except RequestError as error:
        assert error.code == "TENANT_NOT_FOUND", error
        # An upload that is stopped while it is being stored gets `OUTCOME_UNKNOWN`.
        assert status == 401 or (not is_control and b"OUTCOME_UNKNOWN" in body), (status, body)
        return f"the upload got status {status}, and the tenant does not exist"
    assert status != 201 or delay_seconds > 2, "the upload ended too soon after `key reload`; raise ROW_COUNT"
    raise BugFound(
        f"expected an error, but the retired key's token created the tenant with {rows[0][0]} rows "
        f"(status {status}), {delay_seconds:.0f} s after `key reload`"
    )


run_case(check_upload)
