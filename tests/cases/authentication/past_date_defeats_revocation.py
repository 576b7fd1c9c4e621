"""A `revoke` or a deletion under a past `Date` succeeds and revokes nothing.

For a few seconds, the store's `Date` is one hour behind. The operator revokes the tenant's tokens, or with `--delete`
deletes the tenant. Once `Date` is correct again, the earlier token reads the tenant, or the next tenant of its name.
Expected: the token is refused, or with `--restart` the operation fails with a clock error. `--control` leaves
`Date` correct. With `--restart`, the server starts under the wrong `Date`. With `--future`, `Date` is one hour ahead,
and the next tenant's token must work. With `--create-early`, that tenant is created before `Date` is correct again.
"""

import sys

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.authentication import create_tenant, issue_token, start_cluster
from support.store_date import shift_date
from support.tenant import try_statement

CASES = [
    Case(bug=449),
    Case(bug=449, flags="--restart"),
    Case(bug=449, flags="--delete"),
    Case(bug=449, flags="--delete --restart"),
    Case(bug=449, flags="--delete --future"),
    Case(bug=449, flags="--delete --future --create-early", expected_failure="a new token, got .*refuses all tokens"),
]
DATE_OFFSET_SECONDS = 3600 if "--future" in sys.argv else -3600


def check_token(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1, "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/other")
    token, is_deletion = create_tenant(cluster, "app"), "--delete" in sys.argv
    shift_date(cluster, 0 if is_control else DATE_OFFSET_SECONDS)
    if "--restart" in sys.argv:
        server.stop_process()
        cluster.start_server(server.node_id, "--wal-size", "8MiB")
    try:
        cluster.call_admin(*(("DELETE", "tenants/app") if is_deletion else ("POST", "tenants/app/revoke")))
    except RequestError as error:
        if "--restart" not in sys.argv or "the store's clock is" not in str(error):
            raise
        return f"the operation failed with {error.code}"
    if is_early := "--create-early" in sys.argv:
        cluster.call_admin("PUT", "tenants/app")
    shift_date(cluster, 0)
    if is_deletion and not is_early:
        cluster.call_admin("PUT", "tenants/app")
    try:
        new_token = issue_token(cluster, "app")
    except RequestError as error:
        raise BugFound(f"expected a new token, got {error}") from error
    if (result := try_statement(cluster, "CREATE TABLE secret(value)", token=new_token)) != []:
        raise BugFound(f"expected the new token to work, got {result}")
    result = try_statement(cluster, "SELECT value FROM secret", token=token)
    if isinstance(result, list):
        raise BugFound(f"expected AUTH_JWT_INVALID for the earlier token, got {result}")
    return f"the earlier token got {result}"


run_case(check_token)
