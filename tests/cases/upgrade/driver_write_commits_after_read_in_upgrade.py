"""During an upgrade, a write commits after its driver's `OUTCOME_UNKNOWN` and a read that showed it absent.

One of three servers still runs `PAGEFILL_PREVIOUS_BINARY`, and owns the tenant. The write waits for another client's
transaction, and the application is cut off from its servers for longer than the driver's timeout. With `--delay` there
is no such transaction, and the delay of those links exceeds the timeout. `--control` upgrades all servers.
"""

import os
import sys
import threading
import time

from harness import BINARY, BugFound, Case, Cluster, run_case
from support.cluster import create_tenant, start_cluster
from support.links import Network

if sys.executable != os.environ["CLIENT_PYTHON"]:
    os.execv(os.environ["CLIENT_PYTHON"], [os.environ["CLIENT_PYTHON"], *sys.argv])
import pagefill

CASES = [Case(bug=310), Case(bug=310, flags="--delay")]
DRIVER_TIMEOUT, FAULT_SECONDS = 1, 6
QUERY = "SELECT count(*) FROM t WHERE value = 'paid'"


def check_settlement(cluster: Cluster, is_control: bool) -> str:
    network = Network(cluster)
    servers = start_cluster(cluster, 3, binaries={1: BINARY if is_control else os.environ["PAGEFILL_PREVIOUS_BINARY"]})
    tenant = next(
        name for name in (f"app{index}" for index in range(30)) if create_tenant(cluster, name)[0] == servers[0]
    )
    owner, standby, witness = cluster.wait_for_group(tenant)
    seeds = ",".join(f"{server.url}/t/{tenant}/" for server in (owner, standby))
    connection = pagefill.connect(seeds, isolation_level=None, timeout=DRIVER_TIMEOUT)
    connection.execute("INSERT INTO t VALUES (NULL, 'earlier')")

    def set_application_links(**values: float) -> None:
        """Other clients use the witness."""
        for server in (owner, standby):
            network.set_link(0, server.index, **values)

    other_client, fault_end = cluster.open_stream(tenant, via=witness), time.monotonic() + FAULT_SECONDS
    if "--delay" in sys.argv:
        set_application_links(delay_ms=4000)
    else:
        other_client.execute_sql("BEGIN IMMEDIATE", "INSERT INTO t VALUES (NULL, 'other')")
        threading.Timer(DRIVER_TIMEOUT / 2, lambda: set_application_links(release_time=fault_end)).start()
    try:
        connection.execute("INSERT INTO t VALUES (NULL, 'paid')")
        code = "success"
    except pagefill.Error as error:
        code = error.code
    [(first_count,)] = cluster.execute_sql(tenant, QUERY, via=witness)
    if other_client.baton:
        other_client.execute_sql("COMMIT", close=True)
    set_application_links(delay_ms=0)
    time.sleep(max(0, fault_end - time.monotonic()) + 2)
    [(last_count,)] = cluster.execute_sql(tenant, QUERY, via=witness)
    if first_count != last_count:
        raise BugFound(
            f"expected a read after {code} to settle the write, but it showed {first_count} rows, and a later one {last_count}"
        )
    return f"both reads after {code} showed {last_count} rows"


run_case(check_settlement)
