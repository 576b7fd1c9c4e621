"""Uploads in progress make other tenants' sorts and dumps fail, before they have sent their first megabyte.

Trigger: with default settings, 16 uploads of 1 GiB each begin at once, as in a parallel migration over a slow link.
Each reserves its `Content-Length` of `--max-temporary-size`, and nothing is left for SQL.

Expected (N4): uploads wait or get a retryable refusal, and another tenant's 40 MB sort succeeds. No file has more than
64 KiB yet. `--control` begins 4 uploads.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.authentication import create_tenant, start_cluster
from support.http import send_http, start_partial_request
from support.upload import upload_database

CASES = [Case(bug=380)]
ROWS_SQL = "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 40000) SELECT id FROM ids"


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    (server,) = start_cluster(cluster, 1)
    token = create_tenant(cluster, "other")
    cluster.execute_sql("other", f"INSERT INTO t SELECT hex(randomblob(500)) FROM ({ROWS_SQL})", token=token)
    connections = [
        start_partial_request(
            server.host, f"PUT /admin/v1/tenants/new{index}/database", cluster.admin_token, 1 << 30, 64 << 10
        )
        for index in range(4 if is_control else 16)
    ]
    time.sleep(2)
    failures = []
    try:
        cluster.execute_sql("other", "SELECT count(DISTINCT value) FROM t", token=token)
    except RequestError as error:
        failures.append(f"the sort got {error}")
    if (dump := send_http("GET", f"{server.url}/t/other/dump", token=token)).status != 200:
        failures.append(f"the dump got {dump.status} {dump.get_error_code()}")
    if (upload := upload_database(cluster, "small", bytes(4096))).status == 413:
        failures.append(f"an upload of 4 KiB got 413 {upload.get_error_code()}")
    if failures:
        raise BugFound(f"expected no effect of {len(connections)} uploads on other tenants; {'; '.join(failures)}")
    return "the other tenant's sort and dump succeeded"


run_case(run_scenario)
