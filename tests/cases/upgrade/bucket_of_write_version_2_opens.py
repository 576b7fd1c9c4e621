"""Skips a release: the bucket's servers run commit 2c31e40, which has no peer version in common with this build.

Expected: a new server refuses to start while they run. Once they have stopped, it serves every acknowledged write,
including those that only the write-ahead logs have. With `--kill` they leave their member records.
"""

import os
import signal
import sys

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until

CASES = [Case(), Case(flags="--kill")]

RESOURCES = Resources(seconds=25)

OBSOLETE_BINARY = os.environ["PAGEFILL_2C31E40_BINARY"]
LEVELS = ("bucket", "replicated")


def check_upgrade(cluster: Cluster, _is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = [cluster.start_server(f"s{index}", binary=OBSOLETE_BINARY) for index in range(3)]
    for level in LEVELS:
        cluster.call_admin("PUT", f"tenants/{level}")
        cluster.execute_sql(level, "CREATE TABLE item (id)")
        cluster.call_admin("PATCH", f"tenants/{level}", {"durability": level})
    wait_until(lambda: cluster.call_admin("GET", "tenants/replicated")["is_replicating"], "a replicated group")
    refused = cluster.start_server("early", wait=False)
    if refused.process.wait(60) == 0 or "too new for the cluster" not in refused.log_path.read_text():
        raise BugFound(f"expected a refusal beside running servers of version 2: {refused.log_path.read_text()}")
    del cluster.servers["early"]
    for level in LEVELS:
        cluster.execute_sql(level, "INSERT INTO item VALUES (7)")
    signal_number = signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM
    for server in servers:
        server.stop_process(signal_number)
    for server in servers:
        cluster.start_server(server.node_id)
    for level in LEVELS:
        if (rows := cluster.execute_sql(level, "SELECT id FROM item")) != [(7,)]:
            raise BugFound(f"tenant {level} has {rows}")
    wait_until(lambda: cluster.call_admin("GET", "versions")["write_version"] == 4, "write version 4")
    return "both tenants have their writes"


run_case(check_upgrade)
