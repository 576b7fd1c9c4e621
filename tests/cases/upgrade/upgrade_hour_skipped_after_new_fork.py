"""The upgrade's hour without expiry is skipped if the new binary has touched the first tenant.

Trigger: the 0.1.0 cluster has `--retention 30d`. Its servers are stopped, and the operator takes a safety fork with
the new binary. The first new server starts with a short `--retention`, and the others with 30d half a minute later.
`is_upgraded_bucket` looks only at the version of the first tenant's manifest, which the fork has rewritten.

Expected (U25): "Nothing expires for an hour after an upgraded cluster's first server starts", so the restore point
of the other tenant survives. `--control` takes no fork.
"""

import signal
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.migration import OLD_BINARY

CASES = [Case(bug=30)]

RESOURCES = Resources(seconds=50)


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1", "--retention", "30d", binary=OLD_BINARY)
    for tenant in ("acme", "beta"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE orders AS SELECT 1 AS total")
    txid = cluster.call_admin("GET", "tenants/beta")["txid"]
    cluster.execute_sql("beta", "DELETE FROM orders")
    cluster.call_admin("POST", "tenants/beta/compact")
    server.stop_process(signal.SIGTERM)
    if not is_control:
        cluster.run_cli("fork", *cluster.store_flags, "acme", "acme-backup")
    cluster.start_server("s1", "--retention", "5s")
    cluster.execute_sql("beta", "SELECT count(*) FROM orders")
    time.sleep(40)
    cluster.start_server("s2", "--retention", "30d")
    result = cluster.run_cli(
        "restore", *cluster.store_flags, "beta", cluster.directory / "beta.db", "--txid", txid, check=False
    )
    if result.returncode != 0:
        raise BugFound(
            f"expected txid {txid} of beta to be restorable a minute after the upgrade; {result.stderr.strip()}"
        )
    return f"txid {txid} is restorable"


run_case(run_scenario)
