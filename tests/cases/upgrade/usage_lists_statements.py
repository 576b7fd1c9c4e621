"""`usage TENANT` lists the tenant's statements through either release, during and after an upgrade."""

import os
import signal

from harness import BugFound, Case, Cluster, Server, run_case

CASES = [Case()]

PREVIOUS_BINARY = os.environ["PAGEFILL_PREVIOUS_BINARY"]


def check_report(cluster: Cluster, server: Server, expected: str) -> None:
    cluster.execute_sql("acme", "INSERT INTO item VALUES (7)", via=server)
    output = cluster.run_cli("usage", "acme", "--url", server.url).stdout
    if expected not in output:
        raise BugFound(f"expected {expected!r} through {server.node_id}, got {output!r}")


def check_upgrade(cluster: Cluster, _is_control: bool) -> None:
    cluster.start_store("--no-fsync")
    old_server = cluster.start_server("old", binary=PREVIOUS_BINARY)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE item (id)")
    servers = [cluster.start_server(f"s{index}") for index in range(3)]
    for server in (old_server, servers[0]):
        check_report(cluster, server, "INSERT INTO item VALUES (?)")
    old_server.stop_process(signal.SIGTERM)
    for server in servers:
        check_report(cluster, server, "INSERT INTO item VALUES (?)")


run_case(check_upgrade)
