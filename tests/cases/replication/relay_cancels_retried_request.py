"""A relay cancels a request that its router has retried, which expires a transaction whose owner never failed.

Trigger: the router is cut off from the owner, so the standby relays its requests. During a slow statement of a
transaction, the router's connections to the standby are reset, and it retries through the witness.

Expected: the retry replays the response and the transaction commits, as after a reset of a direct connection.

`--control` leaves out the reset.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import FIRST_GROUP_ID, BugFound, Case, Cluster, RequestError, Server, run_case
from support.network import list_connection_ports

CASES = [Case(bug=211)]


def reset_connections(source: Server, target: Server) -> None:
    """Reset both ends of the peer connections from `source` to `target`, and refuse new ones."""
    ports = ", ".join(list_connection_ports(source, target))
    rules = f"ip saddr {target.host} tcp sport 8081 tcp dport {{ {ports} }} reject with tcp reset; "
    rules += f"meta skgid {FIRST_GROUP_ID + source.index} ip daddr {target.host} tcp flags syn reject with tcp reset"
    script = f"table ip resets {{ chain output {{ type filter hook output priority 0; {rules}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def check_transaction(cluster: Cluster, is_control: bool) -> None:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--takeover-timeout", "3s")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE item (body)")
    owner, standby, _ = group = cluster.wait_for_group("acme")
    router = next(server for server in servers if server not in group)
    cluster.execute_sql("acme", "INSERT INTO item VALUES (1)", via=router)
    cluster.cut_link(router, owner)
    cluster.execute_sql("acme", "INSERT INTO item VALUES (2)", via=router)
    epoch = cluster.call_admin("GET", "tenants/acme", via=owner)["epoch"]
    stream = cluster.open_stream("acme", via=router)
    stream.execute_sql("BEGIN IMMEDIATE", "INSERT INTO item VALUES (3)")
    query = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 15000000) SELECT count(*) FROM n"
    response = ThreadPoolExecutor().submit(stream.execute_sql, query)
    time.sleep(0.2)
    if not is_control:
        reset_connections(router, standby)
        # A connection is reset by its next packet.
        cluster.execute_sql("acme", "SELECT 1", via=router)
    try:
        response.result()
        stream.execute_sql("COMMIT")
    except RequestError as error:
        assert cluster.call_admin("GET", "tenants/acme", via=owner)["epoch"] == epoch, "the epoch has changed"
        raise BugFound(f"expected a commit in epoch {epoch}; got {error}; {response.exception()=}") from error
    assert cluster.execute_sql("acme", "SELECT count(*) FROM item", via=owner) == [(3,)]


run_case(check_transaction)
