"""During a key rotation, the admin API issues tokens that other servers refuse.

Trigger: step 2 of docs/security.md, "Rotating the key", with restarts, as it advises for systemd's `LoadCredential`.
After the first server's restart, a backend gets a token from it, and a client uses that token on each server.
With `--reload`, step 2 is `pagefill key reload` on a cluster where one server's key file has not been replaced yet.

Expected (S6): "No request fails during these steps." `--control` restarts the server without adding a key.
"""

import shutil
import signal
import sys

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.authentication import create_tenant
from support.cluster import wait_for_members

CASES = [Case(bug=404), Case(bug=404, flags="--reload")]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    key_path = cluster.enable_authentication()
    key_paths = {node_id: cluster.directory / f"{node_id}.key" for node_id in ("s1", "s2", "s3")}

    def start_server(node_id: str) -> None:
        cluster.auth_flags = ["--key-file", str(key_paths[node_id])]
        cluster.start_server(node_id)

    for node_id, path in key_paths.items():
        shutil.copy(key_path, path)
        start_server(node_id)
    servers = list(cluster.servers.values())
    wait_for_members(cluster, servers)
    create_tenant(cluster, "acme")
    if not is_control:
        cluster.run_cli("key", "add", key_path)
    if "--reload" in sys.argv:
        for node_id in ("s1", "s2"):
            shutil.copy(key_path, key_paths[node_id])
        cluster.call_admin("POST", "keys/reload")
    else:
        for path in key_paths.values():
            shutil.copy(key_path, path)
        servers[0].stop_process(signal.SIGTERM)
        start_server("s1")
        wait_for_members(cluster, servers)
    token = cluster.call_admin("POST", "tenants/acme/tokens", via=servers[0])["token"]
    failures = {}
    for server in servers:
        try:
            cluster.execute_sql("acme", "SELECT count(*) FROM t", via=server, token=token)
        except RequestError as error:
            failures[server.node_id] = str(error)
    if failures:
        raise BugFound(f"expected every server to accept the token that s1 has just issued; got {failures}")
    return "every server accepted the token"


run_case(run_scenario)
