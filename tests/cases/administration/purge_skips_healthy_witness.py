"""After `purge`, a healthy witness keeps the rows in its write-ahead log if the former owner's disk is stalled.

Trigger: a `replicated` tenant is deleted right after a commit, and its owner's data disk is frozen (`fsfreeze`) until
the purge has returned. Expected: the two healthy servers have overwritten the row. `--control` freezes no disk.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.disk import enter_mount_namespace
from support.power_loss import Disk
from support.processes import run_command

CASES = [Case(bug=529)]

MARKER = "personal-data-of-a-purged-tenant"
ERASURE_TIMEOUT_SECONDS = 10


def check_purge(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    for index in (1, 2, 3):
        Disk(cluster.directory / f"s{index}", "100M")
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    owner, standby, witness = create_tenant(cluster, "app", "replicated")
    time.sleep(2)
    cluster.execute_sql("app", f"INSERT INTO t VALUES (1, '{MARKER}')")
    cluster.call_admin("DELETE", "tenants/app", via=standby)
    if not is_control:
        run_command("fsfreeze", "--freeze", owner.data_directory)
    try:
        cluster.call_admin("POST", "tenants/app/purge", via=standby)
    finally:
        if not is_control:
            run_command("fsfreeze", "--unfreeze", owner.data_directory)
    deadline = time.monotonic() + ERASURE_TIMEOUT_SECONDS
    while roles := [
        role
        for role, server in {"standby": standby, "witness": witness}.items()
        if any(MARKER.encode() in path.read_bytes() for path in server.data_directory.glob("wal/*"))
    ]:
        if time.monotonic() > deadline:
            raise BugFound(f"expected no row on a healthy server; the logs of {roles} have it after the purge")
        time.sleep(0.2)
    return "no healthy server's write-ahead log has the row"


run_case(check_purge)
