"""`quota` and `key reload` succeed without reaching a restarted owner, which goes on with the old setting.

Trigger: a server restarts while the link between it and one other server is down for about 4 s, and opens a tenant.
The command goes to that other server, which learns of the new process only at its next listing, and so reports
success without it. `--key` runs the last step of a key rotation; the default sets a quota of 1 MB.

Expected: after `quota` has exited with 0, a write past the quota fails with SQLITE_FULL (docs/operations.md). After
`key reload` has exited with 0, tokens of the retired key fail (docs/security.md). `--control` leaves the link up.
"""

import signal
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.cluster import SERVER_FLAGS

CASES = [
    Case(bug=53),
    Case(bug=53, flags="--key"),
]

RESOURCES = Resources(seconds=60)

OBSERVATION_SECONDS = 45
INSERT_SQL = "INSERT INTO t VALUES (zeroblob(2000000))"


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    is_key_case = "--key" in sys.argv
    cluster.start_store("--no-fsync")
    key_path = cluster.enable_authentication()
    old_key_path = cluster.directory / "old.key"
    old_key_path.write_bytes(key_path.read_bytes())
    old_key_path.chmod(0o600)
    cluster.run_cli("key", "add", key_path)
    cluster.admin_token = cluster.run_cli("token", "--admin", *cluster.auth_flags).stdout.strip()
    servers = cluster.start_servers(4, *SERVER_FLAGS)

    def issue_old_token() -> str:
        return cluster.run_cli("token", "acme", "--key-file", old_key_path).stdout.strip()

    # The first tenant of the name shows on which server a closed tenant of that name opens.
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(v)", token=issue_old_token())
    group = cluster.wait_for_group("acme")
    owner, outsider = group[0], next(server for server in servers if server not in group)

    def is_owner_listed() -> bool:
        return any(entry["node_id"] == owner.node_id for entry in cluster.call_admin("GET", "keys", via=outsider))

    for _ in range(12):
        cluster.call_admin("DELETE", "tenants/acme", via=outsider)
        owner.stop_process(signal.SIGTERM)
        wait_until(lambda: not is_owner_listed(), "the departure")
        cluster.call_admin("PUT", "tenants/acme", via=outsider)
        token = issue_old_token()
        if not is_control:
            cluster.cut_link(owner, outsider)
            cluster.cut_link(outsider, owner)
        cluster.start_server(owner.node_id, *SERVER_FLAGS)
        cluster.execute_sql("acme", "CREATE TABLE t(v)", via=owner, token=token)
        if not is_key_case:
            time.sleep(1.6)  # A new owner changes the manifest once, within 1.5 s, which would show it the quota.
        if is_control or not is_owner_listed():
            break
        cluster.heal_links()
    else:
        raise RuntimeError(f"{outsider.node_id} listed the new process before the command in all 12 rounds")

    if is_key_case:
        cluster.run_cli("key", "retire", key_path)
    command = ["key", "reload"] if is_key_case else ["quota", "acme", "1MB"]
    result = cluster.run_cli(*command, "--url", outsider.url, *cluster.auth_flags, check=False)
    cluster.heal_links()
    if result.returncode != 0:
        return f"the command failed: {result.stderr}"
    finished_at, accepted_at, refusal = time.monotonic(), [], None
    while refusal is None and time.monotonic() - finished_at < OBSERVATION_SECONDS:
        time.sleep(8)
        try:
            cluster.execute_sql(
                "acme", "INSERT INTO t VALUES (1)" if is_key_case else INSERT_SQL, via=owner, token=token
            )
            accepted_at.append(round(time.monotonic() - finished_at))
        except RequestError as error:
            refusal = error
    if accepted_at:
        raise BugFound(
            f"`{' '.join(command)}` exited with 0 ({result.stdout.strip()}); expected refused writes, but with all "
            f"links up they succeeded {accepted_at} s later; refusal: {refusal}"
        )
    assert refusal.code == ("AUTH_JWT_INVALID" if is_key_case else "SQLITE_FULL"), refusal
    return f"the first write failed with {refusal.code}"


run_case(run_scenario)
