"""`revoke` succeeds, but the revoked token keeps reading and writing, also after the network has healed.

Trigger: a server restarts while the link between it and one other server is down for about 4 s, and opens a tenant.
`revoke` goes to that other server, which learns of the new process only at its next listing (5 s, or 30 s with 600
servers). It notifies the members that it knows, and reports success although the tenant's owner is not among them.
The owner does not read the manifest again until it compacts, so the token works through every server.

Expected (S12): after `revoke` has exited with 0, the token fails with `AUTH_JWT_INVALID`.
`--control` leaves the link up.
"""

import signal
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.sql import try_sql

CASES = [Case(bug=53)]

RESOURCES = Resources(seconds=180)

OBSERVATION_SECONDS = 60


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    servers = cluster.start_servers(4)

    def issue_token() -> str:
        return cluster.run_cli("token", "acme", *cluster.auth_flags).stdout.strip()

    # The first tenant of the name shows on which server a closed tenant of that name opens.
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE secrets (value)", token=issue_token())
    group = cluster.wait_for_group("acme")
    owner, outsider = group[0], next(server for server in servers if server not in group)

    def is_owner_listed() -> bool:
        return any(entry["node_id"] == owner.node_id for entry in cluster.call_admin("GET", "keys", via=outsider))

    for _ in range(1 if is_control else 12):
        cluster.call_admin("DELETE", "tenants/acme", via=outsider)
        owner.stop_process(signal.SIGTERM)
        wait_until(lambda: not is_owner_listed(), "the departure")
        cluster.call_admin("PUT", "tenants/acme", via=outsider)
        token = issue_token()
        if not is_control:
            cluster.cut_link(owner, outsider)
            cluster.cut_link(outsider, owner)
        cluster.start_server(owner.node_id)
        cluster.execute_sql("acme", "CREATE TABLE secrets (value)", via=owner, token=token)
        time.sleep(1.6)  # A new owner changes the manifest once, within 1.5 s, which would show it the revocation.
        if is_owner_listed() and not is_control:
            cluster.heal_links()
            continue
        revocation = cluster.run_cli("revoke", "acme", "--url", outsider.url, *cluster.auth_flags, check=False)
        cluster.heal_links()
        revoked_at, accepted_at = time.monotonic(), []
        while revocation.returncode == 0 and time.monotonic() - revoked_at < OBSERVATION_SECONDS:
            time.sleep(8)
            statements = ["INSERT INTO secrets VALUES (1)", "SELECT * FROM secrets"]
            result = try_sql(cluster, "acme", *statements, via=servers[len(accepted_at) % 4], token=token)
            if isinstance(result, RequestError):
                assert result.code == "AUTH_JWT_INVALID", result
                break
            accepted_at.append(round(time.monotonic() - revoked_at))
        if accepted_at:
            raise BugFound(
                f"expected AUTH_JWT_INVALID after `revoke` exited with 0; with all links up, the token wrote and "
                f"read {accepted_at} s later, through each server in turn; last result: {result}"
            )
    return "the revoked token was refused"


run_case(run_scenario)
