"""In a recovered cluster, a deleted tenant's token opens the next tenant of that name.

Trigger: a tenant is deleted and purged (expiry leaves the same state) before the copy is started. A cluster
starts on the copy with the same key file. The name is given to a new tenant there.

Expected (docs/security.md): "Deleting a tenant revokes the tokens issued until then, for every later tenant
of that name", so the old token gets `AUTH_JWT_INVALID`, as it does in the original cluster.

`--control` also runs a round before the deletion, so the copy knows the name.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Server, run_case
from support.backup import COPY_BUCKET, run_copy, start_server_on_bucket

CASES = [Case(bug=56)]


def read_with_old_token(cluster: Cluster, server: Server, old_token: str) -> list[tuple[str]] | str:
    """Create the tenant for another customer. Return the rows that `old_token` reads, or its error code."""
    cluster.call_admin("PUT", "tenants/acme", via=server)
    new_token = cluster.run_cli("token", "acme", *cluster.auth_flags).stdout.strip()
    statements = ["CREATE TABLE t(secret)", "INSERT INTO t VALUES ('data of the second customer')"]
    cluster.execute_sql("acme", *statements, via=server, token=new_token)
    try:
        return cluster.execute_sql("acme", "UPDATE t SET secret = secret RETURNING secret", via=server, token=old_token)
    except RequestError as error:
        return error.code


def run_revocation_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    cluster.enable_authentication()
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/other")
    cluster.call_admin("PUT", "tenants/acme")
    old_token = cluster.run_cli("token", "acme", *cluster.auth_flags).stdout.strip()
    cluster.execute_sql("acme", "CREATE TABLE t(secret)", token=old_token)
    if is_control:
        assert run_copy(cluster)[0].returncode == 0
    time.sleep(3)
    cluster.call_admin("DELETE", "tenants/acme")
    cluster.call_admin("POST", "tenants/acme/purge")
    assert run_copy(cluster)[0].returncode == 0

    assert read_with_old_token(cluster, server, old_token) == "AUTH_JWT_INVALID"
    server.stop_process()
    result = read_with_old_token(cluster, start_server_on_bucket(cluster, "r1", COPY_BUCKET), old_token)
    if result != "AUTH_JWT_INVALID":
        raise BugFound(f"expected AUTH_JWT_INVALID in the recovered cluster, as in the original; got {result}")
    return "both clusters refused the deleted tenant's token"


run_case(run_revocation_case)
