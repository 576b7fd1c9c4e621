"""A restarted server that becomes the standby keeps its whole old file on disk, instead of 5% of the tenant.

The owner crashes, and its successor writes a snapshot before it returns. Its old pages then count as absent, so no
eviction ever frees their blocks. With `--update`, one UPDATE of every row replaces the snapshot.
`--control` has neither, and the returning server trims its file within seconds.
"""

import contextlib
import sys

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS, import_database
from support.cold_tenant import build_series

CASES = [
    Case(bug=383),
    Case(bug=383, flags="--update"),
]
RESOURCES = Resources(seconds=130, cores=0.5, memory_gib=2)

ROW_COUNT = 50_000  # one row on each page
# The 90 s for which a former owner may keep its file, and a margin.
TRIM_TIMEOUT = 105
MAX_SHARE = 0.25
FLAGS = (*SMALL_SERVER_FLAGS, "--rebalance-interval", "0s")


def check_standby_size(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "app",
        "CREATE TABLE t(id INTEGER PRIMARY KEY, version INTEGER, payload TEXT)",
        f"{build_series(ROW_COUNT)} INSERT INTO t SELECT i, 1, hex(randomblob(100)) || hex(zeroblob(1700)) FROM series",
    )
    cluster.start_servers(2, *FLAGS)
    cluster.execute_sql("app", "UPDATE t SET version = 2 WHERE id = 1")

    def get_status() -> dict:
        return cluster.call_admin("GET", "tenants/app")

    wait_until(lambda: get_status()["state"] == "complete" and get_status()["standby"], "the first fill")
    status = cluster.call_admin("POST", "tenants/app/checkpoint")
    former_owner, tenant_bytes = cluster.servers[status["owner"]], status["page_count"] * status["page_size"]
    former_owner.stop_process()
    wait_until(lambda: cluster.execute_sql("app", "UPDATE t SET version = 3 WHERE id = 1") == [], "the failover")
    wait_until(lambda: get_status()["state"] == "complete", "the second fill")
    if not is_control and "--update" in sys.argv:
        cluster.execute_sql("app", "UPDATE t SET version = version + 1")
    elif not is_control:
        cluster.call_admin("POST", "tenants/app/snapshot")
    cluster.start_server(former_owner.node_id, *FLAGS)
    wait_until(lambda: get_status()["standby"] == former_owner.node_id, "the new standby")

    def measure_share() -> float:
        paths = (former_owner.data_directory / "tenants" / "app").iterdir()
        with contextlib.suppress(FileNotFoundError):
            return sum(path.stat().st_blocks * 512 for path in paths) / tenant_bytes
        return 1

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: measure_share() <= MAX_SHARE, "the trim", TRIM_TIMEOUT)
    status, share = get_status(), measure_share()
    summary = (
        f"the standby's files take {share:.0%} of a tenant of {tenant_bytes >> 20} MiB; "
        f"standby_bytes={status['standby_bytes']}, standby_cache_percent={status['standby_cache_percent']}"
    )
    if share > MAX_SHARE and status["standby"] == former_owner.node_id:
        raise BugFound(f"expected about 5% within {TRIM_TIMEOUT} s, but {summary}")
    return summary


run_case(check_standby_size)
