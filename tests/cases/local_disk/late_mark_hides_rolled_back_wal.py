"""A delayed write moves a server's write-ahead log mark backwards, so a rolled-back disk is not detected.

Trigger: the store closes the connection of one PUT of `wal/NODE_ID` and executes it 7 s later, after the retry and
after later marks. All three servers of a `replicated` tenant then crash, and one returns with a copy of its log that
is 7 s old.

Expected (docs/guarantees.md: the mark is at most 2 s old while the server reaches the store): the copy is detected,
and requests fail until another member returns. `--control` leaves the delayed write out.
"""

import shutil
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.cluster import SERVER_FLAGS, create_replicated_tenant
from support.processes import kill_servers
from support.sql import count_rows, insert_rows

CASES = [Case(bug=6)]

DELAY_SECONDS = 7


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(3, *SERVER_FLAGS, "--wal-size", "8MiB", "--takeover-timeout", "3s")
    owner, _, witness = create_replicated_tenant(cluster, "app", "CREATE TABLE t(v)")
    insert_rows(cluster, "app", 2, owner)
    time.sleep(5)
    cluster.call_admin("POST", "tenants/app/checkpoint")
    if not is_control:
        fault = {"kind": "apply_late", "delay_ms": DELAY_SECONDS * 1000, "key_contains": f"wal/{witness.node_id}"}
        cluster.set_store_faults(fault | {"method": "PUT", "count": 1})
    started_at = time.monotonic()
    insert_rows(cluster, "app", 3, owner)
    time.sleep(0.3)
    wal_directory, copy_directory = witness.data_directory / "wal", cluster.directory / "wal-copy"
    shutil.copytree(wal_directory, copy_directory)
    insert_rows(cluster, "app", 15, owner)
    time.sleep(started_at + DELAY_SECONDS + 0.5 - time.monotonic())
    status = cluster.call_admin("GET", "tenants/app", via=owner)
    assert status["stored_txid"] < status["txid"], status
    kill_servers(servers)
    shutil.rmtree(wal_directory)
    shutil.copytree(copy_directory, wal_directory)
    cluster.start_server(witness.node_id, *SERVER_FLAGS)
    first_result = count_rows(cluster, "app", witness)
    for server in servers:
        if server is not witness:
            cluster.start_server(server.node_id, *SERVER_FLAGS)
    wait_until(lambda: isinstance(count_rows(cluster, "app", witness), int), "the tenant")
    row_count = count_rows(cluster, "app", witness)
    summary = f"with the old copy alone: {str(first_result)[:100]}; with all three servers: {row_count} rows"
    if row_count != 20:
        raise BugFound(f"expected an error and then 20 rows; {summary}")
    return summary


run_case(run_scenario)
