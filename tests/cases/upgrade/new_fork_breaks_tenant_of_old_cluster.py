"""`pagefill fork` of this release makes a tenant of a running 0.1.0 cluster unreadable for its servers.

Trigger: before the upgrade, the operator takes a safety fork with the new binary, while the 0.1.0 servers
still run. The command exits with 0 and rewrites the source's manifest in version 2. The owner keeps answering
from memory, so nothing shows until it restarts or fails. Then no 0.1.0 server can open the tenant.

Expected (R1, O37): `fork` is safe on a tenant in use, and objects are written in the cluster's write version, or
else the command refuses as `serve` does. `--control` forks with the 0.1.0 binary.
"""

import signal
import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.migration import OLD_BINARY, run_old_cli
from support.sql import try_sql

CASES = [Case(bug=77)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    for node_id in ("s1", "s2", "s3"):
        cluster.start_server(node_id, binary=OLD_BINARY)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE orders (total)", "INSERT INTO orders VALUES (1)")
    arguments = ["fork", *cluster.store_flags, "acme", "acme-backup"]
    if is_control:
        run_old_cli(cluster, *arguments)
    elif cluster.run_cli(*arguments, check=False).returncode != 0:
        print("the new binary refused the fork")
    owner = cluster.call_admin("GET", "tenants/acme")["owner"]
    cluster.servers[owner].stop_process(signal.SIGKILL)
    cluster.start_server(owner, binary=OLD_BINARY)
    deadline = time.monotonic() + 20
    while isinstance(result := try_sql(cluster, "acme", "INSERT INTO orders VALUES (2)"), RequestError):
        if time.monotonic() > deadline:
            raise BugFound(f"expected acme to fail over; after 20 s, with all three servers up: {result}")
        time.sleep(0.5)
    return "acme accepts writes after its owner's restart"


run_case(run_scenario)
