"""A server whose `--wal-dir` disk has failed stays in its replicated groups and passes `/health`.

Its tenants then commit only through the bucket, although two healthy servers are spare, so a later store outage fails
their writes. `--stall` freezes the disk instead. `--control` stops the same server, which is replaced within seconds.
"""

import sys
import time

from harness import BugFound, Case, Cluster, Resources, run_case, send_request
from support.cluster import SERVER_FLAGS, create_tenant, wait_for_members
from support.disk import enter_mount_namespace
from support.http import send_pipeline
from support.links import run_commands
from support.power_loss import Disk

CASES = [Case(bug=371), Case(bug=371, flags="--stall")]
RESOURCES = Resources(seconds=100)
REPLACEMENT_TIMEOUT = 60


def check_replacement(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    disks = {f"s{index}": Disk(cluster.directory / f"wal{index}", "300M") for index in range(1, 6)}
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    servers = [
        cluster.start_server(node_id, *SERVER_FLAGS, "--wal-size", "8MiB", "--wal-dir", disk.directory / "wal")
        for node_id, disk in disks.items()
    ]
    wait_for_members(cluster, servers)
    owner, standby, _ = create_tenant(cluster, "app", "replicated")
    disk, is_frozen = disks[standby.node_id], "--stall" in sys.argv and not is_control
    if is_control:
        standby.stop_process()
    elif is_frozen:
        run_commands(f"fsfreeze --freeze {disk.directory}")
    else:
        disk.fail_disk()
    try:
        started_at = time.monotonic()
        while time.monotonic() < started_at + REPLACEMENT_TIMEOUT:
            cluster.execute_sql("app", "INSERT INTO t VALUES (NULL, 'paid')", via=owner)
            status = cluster.call_admin("GET", "tenants/app", via=owner)
            if status["is_replicating"] and standby.node_id not in (
                status["owner"],
                status["standby"],
                status["witness"],
            ):
                return f"the server was replaced after {time.monotonic() - started_at:.1f} s"
            time.sleep(0.2)
        health_status, _ = send_request("GET", f"{standby.url}/health")
        cluster.set_store_faults({"kind": "down"})
        code = send_pipeline(owner, "app", "INSERT INTO t VALUES (NULL, 'paid')").get_error_code()
    finally:
        if is_frozen:
            run_commands(f"fsfreeze --unfreeze {disk.directory}")
    raise BugFound(
        f"expected a replacement, but after {REPLACEMENT_TIMEOUT} s {standby.node_id} is still in the group, its /health is "
        f"{health_status}, is_replicating is {status['is_replicating']}, and a write in a store outage gets {code}"
    )


run_case(check_replacement)
