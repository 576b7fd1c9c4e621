"""A server whose write-ahead log disk stalls keeps every later commit in memory, without a limit.

Trigger: `fdatasync` of the write-ahead log blocks on the owner of a `replicated` tenant, which keeps
overwriting one row of 1 MB. The commits are acknowledged from the bucket, as documented.

Expected: the server's memory stays bounded (`--page-memory` is 256 MiB, and the database has 1 MB),
since a commit that is in the bucket no longer needs the write-ahead log.
`--control` leaves the disk working. `--peer` stalls the witness's disk instead of the owner's.
"""

import sys
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import create_replicated_tenant, wait_for_members
from support.disk import build_stall_environment, get_stall_flag_path
from support.processes import read_resident_mib

CASES = [
    Case(bug=68),
    Case(bug=68, flags="--peer"),
]

RESOURCES = Resources(seconds=110, memory_gib=3)

COMMIT_COUNT = 900
MAX_GROWTH_MIB = 400


def run_writes(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = [
        cluster.start_server(
            node_id,
            "--page-memory",
            "256MiB",
            "--worker-threads",
            2,
            environment=build_stall_environment(cluster, node_id),
        )
        for node_id in ("s1", "s2", "s3")
    ]
    wait_for_members(cluster, servers)
    owner, _, witness = create_replicated_tenant(cluster, "app", "CREATE TABLE t(k INTEGER PRIMARY KEY, v)")
    stalled = witness if "--peer" in sys.argv else owner
    initial_mib, samples = read_resident_mib(stalled), []
    if not is_control:
        get_stall_flag_path(cluster, stalled.node_id).touch()
    for index in range(COMMIT_COUNT):
        cluster.execute_sql("app", "REPLACE INTO t VALUES (1, randomblob(1000000))", via=owner)
        if index % 150 == 149:
            samples.append(read_resident_mib(stalled))
    cluster.call_admin("POST", "tenants/app/checkpoint")
    time.sleep(10)
    status, final_mib = cluster.call_admin("GET", "tenants/app"), read_resident_mib(stalled)
    summary = (
        f"{stalled.node_id} went from {initial_mib} MiB through {samples} to {final_mib} MiB after 10 s "
        f"without load; txid {status['txid']}, stored_txid {status['stored_txid']}"
    )
    if final_mib - initial_mib > MAX_GROWTH_MIB:
        raise BugFound(f"expected a growth below {MAX_GROWTH_MIB} MiB; {summary}")
    return summary


run_case(run_writes)
