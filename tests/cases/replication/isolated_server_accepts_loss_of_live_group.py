"""An isolated server advises `accept-data-loss` for a healthy group, and the command discards acknowledged commits.

Trigger: one server outside a `replicated` tenant's group loses its links to the other servers, and still reaches
clients and the store. Its errors advise `pagefill accept-data-loss`. The operator runs that through the same server.
All three members are running, have intact disks, and reach the store, which answers the owner 1 s more slowly.
The revoked owner therefore loses the race for the seal, which it wins with `--fast-store`.

Expected (docs/cli.md: only "if none of its three servers can supply the later commits"): every row stays.
`--control` sends the command through the owner.
"""

import sys
import time
from contextlib import suppress

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SERVER_FLAGS, create_replicated_tenant
from support.sql import count_rows, insert_rows

CASES = [Case(bug=8)]

STORE_DELAY_MS = 1000


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, *SERVER_FLAGS)
    group = create_replicated_tenant(cluster, "app", "CREATE TABLE t(v)")
    owner, [isolated] = group[0], [server for server in servers if server not in group]
    cluster.isolate_servers(isolated)
    advice = count_rows(cluster, "app", isolated)
    assert "accept-data-loss" in str(advice), advice
    cluster.call_admin("POST", "tenants/app/checkpoint", via=owner)
    insert_rows(cluster, "app", 20, owner)
    assert count_rows(cluster, "app", owner) == 20
    status = cluster.call_admin("GET", "tenants/app", via=owner)
    if "--fast-store" not in sys.argv:
        cluster.set_store_faults({"kind": "slow", "delay_ms": STORE_DELAY_MS, "client": owner.node_id})
    url = (owner if is_control else isolated).url
    result = cluster.run_cli("accept-data-loss", "app", "--yes", "--url", url, check=False)
    # The command may already fail at its status request, so the server's own check needs a direct call.
    with suppress(RequestError):
        cluster.call_admin("POST", "tenants/app/accept-data-loss", via=owner if is_control else isolated)
    cluster.heal_links()
    cluster.set_store_faults()
    time.sleep(5)
    row_counts = [count_rows(cluster, "app", server) for server in servers]
    assert all(server.is_running() for server in servers)
    summary = (
        f"txid {status['txid']}, stored_txid {status['stored_txid']}; the command exited with {result.returncode}: "
        f"{(result.stdout + result.stderr).strip()}; row counts through each server: {row_counts}; advice: {advice}"
    )
    if row_counts != [20] * 4:
        raise BugFound(f"expected 20 rows; {summary}")
    return summary


run_case(run_scenario)
