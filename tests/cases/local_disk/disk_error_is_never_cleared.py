"""After its disk was full for about 10 s, the standby of an idle tenant takes no tenants for balance.

`--control` does not fill the disk.
"""

import time

from harness import BugFound, Case, Resources, run_case, wait_until
from support.cluster import import_database
from support.disk import enter_mount_namespace, fill_file_system
from support.processes import run_command
from support.sql import generate_series

CASES = [Case(bug=255)]

RESOURCES = Resources(seconds=70)

UPDATE = "UPDATE items SET body = randomblob(1000) WHERE id = 1"
TENANT_COUNT = 14
TIMEOUT_S = 60


def check_balance(cluster, is_control):
    cluster.start_store("--no-fsync")
    insert = f"{generate_series(20_000)} INSERT INTO items SELECT x, randomblob(1000) FROM series"
    import_database(cluster, "idle", "CREATE TABLE items (id INTEGER PRIMARY KEY, body)", insert)
    cluster.start_servers(3, "--worker-threads", "3", "--rebalance-interval", "2s")
    cluster.execute_sql("idle", UPDATE)
    standby = cluster.wait_for_group("idle")[1]
    time.sleep(18)
    # The disk is full at the sync that follows a write. The server's eviction can free enough for that sync.
    for _ in range(5):
        cluster.execute_sql("idle", UPDATE)
        time.sleep(0.5)
        filler_path, deadline = standby.data_directory / "filler", time.monotonic() + 8
        while time.monotonic() < deadline:
            if not is_control:
                fill_file_system(filler_path)
            time.sleep(0.002)
        filler_path.unlink(missing_ok=True)
        if is_control or "a disk write failed" in standby.log_path.read_text():
            break
    else:
        raise RuntimeError("the standby met no ENOSPC")
    time.sleep(7)

    kept_count = 0
    for tenant in (f"t{index}" for index in range(100)):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE items (id)")
        if cluster.call_admin("GET", f"tenants/{tenant}")["owner"] == standby.node_id:
            cluster.call_admin("DELETE", f"tenants/{tenant}")
        elif (kept_count := kept_count + 1) == TENANT_COUNT:
            break

    def get_owned_counts():
        return {node["id"]: node["owned_tenant_count"] for node in cluster.call_admin("GET", "nodes")}

    try:
        wait_until(lambda: get_owned_counts()[standby.node_id] >= 3, "rebalancing", TIMEOUT_S)
    except TimeoutError:
        owned_counts = get_owned_counts()
        cluster.execute_sql("idle", UPDATE)
        time.sleep(12)
        raise BugFound(
            f"expected {standby.node_id} to own at least 3 tenants within {TIMEOUT_S} s; got {owned_counts}, "
            f"and {get_owned_counts()} after a write to the idle tenant"
        ) from None
    return str(get_owned_counts())


def run_scenario(cluster, is_control):
    enter_mount_namespace()
    disks = [cluster.directory / f"s{index}" for index in (1, 2, 3)]
    for disk in disks:
        disk.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", disk)
    try:
        return check_balance(cluster, is_control)
    finally:
        cluster.stop_all()
        for disk in disks:
            run_command("umount", disk)


run_case(run_scenario)
