"""A large commit made in a store outage stops log compaction on a nearly full disk.

Trigger: the disk of a `replicated` tenant's owner has 4% free. The store is down for about 12 s, during which one
transaction changes about 25 MB of pages. The servers have the minimum `--page-memory`, unless `--default-memory`.

Expected: "A failed or full disk does not stop misses or log compaction"; writes recover with the store.
Actual: the tail is never compacted again, and every write takes 15 s once it fills a quarter of the page memory.

`--control` makes the same commit after the same outage. `--free-disk` omits the ballast file instead.
"""

import ctypes
import os
import subprocess
import sys
import time

from harness import BugFound, Case, Cluster, run_case, wait_until

CASES = [Case(bug=280)]

CLONE_NEWNS = 0x20000
NODE_IDS = ("s1", "s2", "s3")
USES_DEFAULT_MEMORY = "--default-memory" in sys.argv
WRITE_COUNT = 330 if USES_DEFAULT_MEMORY else 90
MAX_WRITE_SECONDS = 10


def check_compaction(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", 2, *([] if USES_DEFAULT_MEMORY else ["--page-memory", "256MiB"]))
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql(
        "shop",
        "CREATE TABLE orders(id INTEGER PRIMARY KEY, details BLOB)",
        "WITH RECURSIVE series(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM series WHERE x < 24000) "
        "INSERT INTO orders SELECT x, zeroblob(900) FROM series",
    )
    cluster.wait_for_group("shop")
    cluster.call_admin("PATCH", "tenants/shop", {"durability": "replicated"})
    wait_until(lambda: cluster.call_admin("GET", "tenants/shop")["is_replicating"], "replication")
    owner = cluster.wait_for_group("shop")[0]

    def update_rows(row_count: int) -> None:
        cluster.execute_sql("shop", f"UPDATE orders SET details = randomblob(900) WHERE id <= {row_count}", via=owner)

    def describe_tenant() -> dict[str, object]:
        status = cluster.call_admin("GET", "tenants/shop")
        return {key: status[key] for key in ("owner", "state", "layer_count", "fill_error")}

    update_rows(1)
    cluster.call_admin("POST", "tenants/shop/snapshot")
    cluster.call_admin("POST", "tenants/shop/checkpoint")
    ballast_path = owner.data_directory / "ballast"
    if "--free-disk" not in sys.argv:
        usage = os.statvfs(owner.data_directory)
        with open(ballast_path, "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, (usage.f_bavail - usage.f_blocks // 25) * usage.f_frsize)

    cluster.set_store_faults({"kind": "down"})
    for _ in range(12):
        update_rows(1)
        time.sleep(1)
    if not is_control:
        update_rows(24000)
    cluster.set_store_faults()
    time.sleep(12)
    if is_control:
        update_rows(24000)

    def measure_update(row_count: int) -> float:
        started_at = time.monotonic()
        update_rows(row_count)
        return round(time.monotonic() - started_at, 3)

    for index in range(WRITE_COUNT):
        if measure_update(2000) > MAX_WRITE_SECONDS:
            durations, status = [measure_update(1) for _ in range(3)], describe_tenant()
            ballast_path.unlink(missing_ok=True)
            time.sleep(5)
            raise BugFound(
                f"expected writes within {MAX_WRITE_SECONDS} s; after {index} writes, three of one row took "
                f"{durations} s on {owner.node_id}; {status}; with a free disk, one took {measure_update(1)} s"
            )
    return f"a write of one row took {measure_update(1)} s; {describe_tenant()}"


def run_on_small_disks(cluster: Cluster, is_control: bool) -> str:
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    for node_id in NODE_IDS:
        (cluster.directory / node_id).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m", "tmpfs", cluster.directory / node_id], check=True)
    try:
        return check_compaction(cluster, is_control)
    finally:
        cluster.stop_all()
        for node_id in NODE_IDS:
            subprocess.run(["umount", cluster.directory / node_id], check=True)


run_case(run_on_small_disks)
