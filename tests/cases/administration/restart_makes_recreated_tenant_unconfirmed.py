"""A recreated `replicated` tenant is listed as `unconfirmed` once its former owner has restarted.

Expected (docs/http-api.md): `closed`, like its own status. `--control` omits the restart.
"""

import signal
import time

from harness import BugFound, Case, run_case

CASES = [Case(bug=165)]

FLAGS = ("--worker-threads", "2", "--wal-size", "8MiB")


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, *FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    for server in servers:
        cluster.execute_sql("app", f"CREATE TABLE {server.node_id} (value)", via=server)
    owner = cluster.wait_for_group("app")[0]
    cluster.call_admin("DELETE", "tenants/app")
    time.sleep(8)
    if not is_control:
        owner.stop_process(signal.SIGTERM)
        cluster.start_server(owner.node_id, *FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    states = {server.node_id: cluster.call_admin("GET", "tenants", via=server)[0]["state"] for server in servers}
    expected = cluster.call_admin("GET", "tenants/app")["state"]
    if "unconfirmed" in states.values():
        raise BugFound(f"expected {expected}, as in the tenant's status; got {states}")
    return str(states)


run_case(run_scenario)
