"""A disk without room for a snapshot silently stops all merges of change files, also those that run in memory.

Trigger: a tenant of 49 MB is complete on a disk of 60 MiB, which is above its reserve but has no room for a
snapshot's scratch file. Clients update ranges of rows for 90 s. Then small and large commits alternate;
each pair is due for a merge that fits in memory.

Expected: only "large merges stop", "and `fill_error` says so" (docs/operations.md).
Actual: no pair is merged. `fill_error` is null, and neither the
log nor `compaction_failures_total` shows a cause.

`--control` uses a disk of 400 MiB.
"""

import random
import threading
import time

from harness import BugFound, Case, Cluster, Resources, run_case, send_request
from support.cluster import import_database
from support.disk import enter_mount_namespace
from support.processes import run_command
from support.sql import generate_series

CASES = [Case(bug=190)]

RESOURCES = Resources(seconds=160)

LOAD_SECONDS = 90
PAIR_COUNT = 5


def check_layers(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    disk = cluster.directory / "s1"
    disk.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", f"size={400 if is_control else 60}m", "tmpfs", disk)
    try:
        import_database(
            cluster,
            "shop",
            "CREATE TABLE orders(id INTEGER PRIMARY KEY, version INT, details BLOB)",
            f"{generate_series(48_000)} INSERT INTO orders SELECT x, 0, randomblob(100) || zeroblob(900) FROM series",
        )
        server = cluster.start_server("s1")
        deadline = time.monotonic() + LOAD_SECONDS

        def send_updates() -> None:
            while time.monotonic() < deadline:
                first_id = random.randrange(1, 47_000)
                cluster.execute_sql(
                    "shop", f"UPDATE orders SET version = version + 1 WHERE id BETWEEN {first_id} AND {first_id + 199}"
                )

        writers = [threading.Thread(target=send_updates) for _ in range(3)]
        for writer in writers:
            writer.start()
        for writer in writers:
            writer.join()
        # This makes the tail due, whose records also count as layers.
        cluster.execute_sql("shop", "UPDATE orders SET version = version + 1 WHERE id <= 9500")
        time.sleep(10)
        old_layer_count = cluster.call_admin("GET", "tenants/shop")["layer_count"]
        for _ in range(PAIR_COUNT):
            for last_id, commit_count in ((1, 60), (9500, 1)):
                for _ in range(commit_count):
                    cluster.execute_sql("shop", f"UPDATE orders SET version = version + 1 WHERE id <= {last_id}")
                time.sleep(3)
        status = cluster.call_admin("GET", "tenants/shop")
        warnings = [line for line in server.log_path.read_text().splitlines() if "WARN" in line and "slow" not in line]
        metrics = send_request("GET", f"{server.url}/metrics")[1]
        failures = [line for line in metrics.splitlines() if line.startswith("pagefill_compaction_failures")]
        summary = (
            f"{old_layer_count} and then {status['layer_count']} layers of {status['stored_bytes']} bytes, fill_error {status['fill_error']}, "
            f"warnings {warnings[:2]}, failure metrics {failures}"
        )
        if status["layer_count"] > old_layer_count + PAIR_COUNT:
            raise BugFound(f"expected at most {PAIR_COUNT} new layers, got {summary}")
        if not (is_control or (status["fill_error"] and warnings and failures)):
            raise BugFound(f"expected a fill_error, a warning and a failure metric, got {summary}")
        return summary
    finally:
        cluster.stop_all()
        run_command("umount", disk)


run_case(check_layers)
