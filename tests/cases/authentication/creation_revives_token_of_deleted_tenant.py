"""A creation corrects an inherited revocation time, and so revives a token of the name's previous tenant.

While the store's `Date` is 15.5 minutes ahead, a tenant is deleted and created again. After `Date` is correct, the admin
API issues a token, which it dates at the inherited revocation time. The tenant is deleted, and a third one is created.
That creation lowers the revocation time, so the token reads the third tenant once its date has passed.

Expected: no such token, or AUTH_JWT_INVALID.
The script advances `Date` to reach the token's date; with `--wait` it sleeps instead.
`--control` leaves `Date` correct during the first deletion.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.authentication import create_tenant, issue_token, start_cluster
from support.store_date import shift_date
from support.tenant import try_statement

CASES = [Case(bug=466)]
DATE_OFFSET_SECONDS = 930


def check_token(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, 1, "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/other")
    create_tenant(cluster, "app")
    shift_date(cluster, 0 if is_control else DATE_OFFSET_SECONDS)
    cluster.call_admin("DELETE", "tenants/app")
    expiry_time = time.monotonic() + DATE_OFFSET_SECONDS + 5
    cluster.call_admin("PUT", "tenants/app")
    shift_date(cluster, 0)
    try:
        earlier_token = issue_token(cluster, "app")
    except RequestError as error:
        if is_control or "refuses all tokens until" not in str(error):
            raise
        return "no token was issued with a future date"
    cluster.call_admin("DELETE", "tenants/app")
    cluster.execute_sql("app", "INSERT INTO t VALUES ('secret')", token=create_tenant(cluster, "app"))
    if "--wait" in sys.argv:
        time.sleep(expiry_time - time.monotonic())
    else:
        shift_date(cluster, DATE_OFFSET_SECONDS + 5)
    result = try_statement(cluster, "SELECT value FROM t", token=earlier_token)
    if isinstance(result, list):
        raise BugFound(f"expected AUTH_JWT_INVALID for a token of the deleted tenant, got {result}")
    return f"the token of the deleted tenant got {result}"


run_case(check_token)
