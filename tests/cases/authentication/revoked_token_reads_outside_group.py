"""A revoked token reads, after `revoke` has succeeded, through a server outside the tenant's group.

Trigger: one server reaches clients and the store but no peer, and has the tenant open because a client reads there.
The token is revoked through another server, and a row is written with a new token afterwards.

Expected: AUTH_JWT_INVALID for every request that is sent after `revoke` returned. `--control` cuts no link.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.sql import retry_sql, try_sql

CASES = [Case(bug=53)]

RESOURCES = Resources(seconds=90)

ROUND_COUNT = 6


def check_revocation(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()

    def issue_token() -> str:
        time.sleep(0.1)
        return cluster.run_cli("token", "app", *cluster.auth_flags).stdout.strip()

    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(5, *SMALL_SERVER_FLAGS)
    token = issue_token()
    group = create_tenant(cluster, "app", token=token)
    outsider = next(server for server in servers if server not in group)
    if not is_control:
        cluster.isolate_servers(outsider)
    late_reads = []
    for round_index in range(ROUND_COUNT):
        result = retry_sql(cluster, "app", "SELECT max(id) FROM t", via=outsider, token=token)
        assert not isinstance(result, RequestError), result
        time.sleep(0.4 * round_index)
        retry_sql(cluster, "app", "SELECT max(id) FROM t", via=outsider, token=token)
        cluster.call_admin("POST", "tenants/app/revoke", via=group[0])
        revoked_at, revoked_token, token = time.monotonic(), token, issue_token()
        [(row_id,)] = cluster.execute_sql(
            "app", "INSERT INTO t(value) VALUES (0) RETURNING id", via=group[0], token=token
        )
        last_read = None
        while (delay := time.monotonic() - revoked_at) < 20:
            result = try_sql(cluster, "app", "SELECT max(id) FROM t", via=outsider, token=revoked_token)
            if isinstance(result, RequestError) and result.code == "AUTH_JWT_INVALID":
                break
            if not isinstance(result, RequestError):
                last_read = (round(delay, 2), result == [(row_id,)])
        late_reads.append(last_read)
    summary = (
        f"for each revocation, (seconds until the last accepted read was sent, it saw the later row): {late_reads}"
    )
    if any(late_reads):
        raise BugFound(summary)
    return summary


run_case(check_revocation)
