"""A server that missed a key rotation accepts the retired key's tokens, and takes the tenant over.

Trigger: s4 is down during a rotation that succeeds, and keeps the old key file. `--scenario` selects its start:
  first      before all others, after an outage of every server (default)
  partition  while it reaches the store but no peer

Expected: s4 exits, or refuses the retired key's token; the servers with the new key start and serve.
`--control` starts s4 while it reaches its running peers.
"""

import shutil
import signal
import time

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request, wait_until
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.processes import get_option
from support.sql import retry_sql

CASES = [
    Case(bug=55),
    Case(bug=55, flags="--scenario partition"),
]


def check_retired_key(cluster: Cluster, is_control: bool) -> str:
    scenario = get_option("--scenario", "first")
    key_path = cluster.enable_authentication()
    old_key_path = shutil.copy(key_path, cluster.directory / "old.key")
    old_token = cluster.run_cli("token", "app", *cluster.auth_flags).stdout.strip()
    cluster.start_store("--no-fsync")
    *rotated_servers, stale_server = cluster.start_servers(4, *SMALL_SERVER_FLAGS)
    create_tenant(cluster, "app", token=old_token)
    stale_server.stop_process(signal.SIGTERM)
    wait_until(lambda: len(cluster.call_admin("GET", "keys")) == 3, "s4 to leave the membership")
    for step in ("add", "retire"):
        cluster.run_cli("key", step, key_path)
        statuses = cluster.call_admin("POST", "keys/reload")
        assert not any(status["error"] for status in statuses), statuses
        cluster.admin_token = cluster.run_cli("token", "--admin", *cluster.auth_flags).stdout.strip()
    new_token = cluster.run_cli("token", "app", *cluster.auth_flags).stdout.strip()
    cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('after rotation')", token=new_token)
    assert (
        retry_sql(cluster, "app", "SELECT 1", via=rotated_servers[0], timeout=0, token=old_token).code
        == "AUTH_JWT_INVALID"
    )

    if not is_control and scenario == "first":
        for server in rotated_servers:
            server.process.kill()
        for server in rotated_servers:
            server.stop_process()
    elif not is_control:
        cluster.isolate_servers(stale_server)
    cluster.auth_flags = ["--key-file", str(old_key_path)]
    try:
        cluster.start_server("s4", *SMALL_SERVER_FLAGS)
    except RuntimeError as error:
        return str(error)[-160:]
    cluster.auth_flags = ["--key-file", str(key_path)]
    start_errors = []
    if scenario == "first":
        for server in rotated_servers:
            try:
                cluster.start_server(server.node_id, *SMALL_SERVER_FLAGS)
            except RuntimeError as error:
                start_errors.append(f"{server.node_id}: {str(error).strip().splitlines()[-1]}")
    cluster.heal_links()
    time.sleep(40)
    if not stale_server.is_running():
        return "s4 exited after its start"
    write_sql = "INSERT INTO t(value) VALUES ('retired key') RETURNING (SELECT value FROM t LIMIT 1)"
    result = retry_sql(cluster, "app", write_sql, via=stale_server, token=old_token)
    summary = (
        f"40 s after all links were up, s4's /health is {send_request('GET', f'{stale_server.url}/health')[0]} and a write "
        f"with the retired key's token returned {result}; servers with the new key that exited: {start_errors}"
    )
    if not isinstance(result, RequestError) or start_errors:
        raise BugFound(summary)
    return summary


run_case(check_retired_key)
