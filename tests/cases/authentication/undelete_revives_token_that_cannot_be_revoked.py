"""`undelete` makes a deleted tenant's tokens valid again, and `revoke` cannot prevent that, since it needs the tenant.

The operator deletes the tenant, learns that a token has leaked, and runs `revoke` and `undelete`. The token then reads
and writes. A token that was revoked before the deletion must stay revoked too. `--control` revokes both before the
deletion.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.clients import create_token
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.tenant import try_statement

CASES = [Case(bug=352)]


def check_tokens(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    servers = cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    flags = ["app", "--url", servers[0].url, *cluster.auth_flags]
    revoked_token = create_token(cluster, "app")
    create_tenant(cluster, "app", token=revoked_token)
    cluster.run_cli("revoke", *flags)
    time.sleep(1)
    leaked_token = create_token(cluster, "app")
    cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('secret')", token=leaked_token)
    if is_control:
        cluster.run_cli("revoke", *flags)
    cluster.run_cli("delete", *flags, "--yes")
    revocation = cluster.run_cli("revoke", *flags, check=False)
    cluster.run_cli("undelete", *flags)
    results = {
        name: {str(try_statement(cluster, "SELECT value FROM t", token=token, via=server)) for server in servers}
        for name, token in [("revoked before the deletion", revoked_token), ("leaked", leaked_token)]
    }
    summary = f"{results}; `revoke` of the deleted tenant exited with {revocation.returncode} {revocation.stderr}"
    if any(result != {"AUTH_JWT_INVALID"} for result in results.values()):
        raise BugFound(f"expected both tokens to be refused after `undelete`, got {summary}")
    return summary


run_case(check_tokens)
