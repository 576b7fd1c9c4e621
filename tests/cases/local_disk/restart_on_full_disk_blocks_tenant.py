"""A server that restarts on a full disk cannot open a tenant that has grown, although the bucket has every page.

Trigger: another program fills the data disk of each server. The tenant goes on committing, as documented, and
grows by 12 MB. The servers then restart while their disks are still full.

Expected: the data directory is a cache, so reads and commits go on from the bucket, as before the restart.
Actual: every request fails with 503 "No space left on device", from `fallocate` of the checksum file.

`--servers=N` sets the cluster's size. `--owner-only` fills only the owner's disk, and still restarts all servers.
`--control` leaves out the growth.
"""

import signal
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.cluster import import_database
from support.disk import enter_mount_namespace, fill_file_system
from support.processes import run_command
from support.sql import generate_series

CASES = [Case(bug=67)]

SERVER_COUNT = int(next((argument[10:] for argument in sys.argv if argument.startswith("--servers=")), 3))
OBSERVATION_SECONDS = 30


def check_restart(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    disks = [cluster.directory / f"s{index + 1}" for index in range(SERVER_COUNT)]
    for disk in disks:
        disk.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk)
    try:
        import_database(
            cluster,
            "shop",
            "CREATE TABLE orders(id INTEGER PRIMARY KEY, details BLOB)",
            f"{generate_series(60_000)} INSERT INTO orders SELECT x, randomblob(1000) FROM series",
        )
        cluster.start_servers(SERVER_COUNT)
        cluster.execute_sql("shop", "INSERT INTO orders(details) VALUES (1)")
        wait_until(lambda: cluster.call_admin("POST", "tenants/shop/checkpoint")["state"] == "complete", "the fill")
        time.sleep(7)
        owner = cluster.servers[cluster.call_admin("GET", "tenants/shop")["owner"]]
        full_servers = [owner] if "--owner-only" in sys.argv else list(cluster.servers.values())
        for server in full_servers:
            fill_file_system(server.data_directory / "other_data")
        for _ in range(0 if is_control else 4):
            cluster.execute_sql(
                "shop", f"{generate_series(3000)} INSERT INTO orders(details) SELECT randomblob(1000) FROM series"
            )
        for server in cluster.servers.values():
            server.stop_process(signal.SIGKILL)
        for server in full_servers:
            fill_file_system(server.data_directory / "other_data")
        cluster.start_servers(SERVER_COUNT)

        errors, success_count = [], 0
        started_at = time.monotonic()
        while time.monotonic() - started_at < OBSERVATION_SECONDS and success_count < 20:
            for server in cluster.servers.values():
                for sql in ("SELECT max(id) FROM orders", "INSERT INTO orders(details) VALUES (1)"):
                    try:
                        cluster.execute_sql("shop", sql, via=server)
                        success_count += 1
                    except RequestError as error:
                        errors.append(f"{server.node_id}: {error}")
            time.sleep(0.5)
        if errors:
            raise BugFound(f"{len(errors)} requests failed and {success_count} succeeded; last error: {errors[-1]}")
        return f"{success_count} requests succeeded"
    finally:
        cluster.stop_all()
        for disk in disks:
            run_command("umount", "--lazy", disk)


run_case(check_restart)
