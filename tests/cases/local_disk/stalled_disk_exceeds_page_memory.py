"""On a stalled data disk, memory grows by about twice the size of the waiting commits, past `--page-memory`.

Trigger: the data file system is frozen (`fsfreeze`: writes stall, reads work) while clients commit 1 MiB
of incompressible pages at a time.

Expected: memory grows by "about `--page-memory` under heavy writes or on a failed disk" (docs/operations.md).
Actual: it grows by about 1.7 times `--page-memory`.

`--control` sends the same commits to a working disk.
"""

import threading
import time
from pathlib import Path

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import import_database
from support.disk import enter_mount_namespace
from support.processes import run_command
from support.sql import generate_series

CASES = [Case(bug=191)]

RESOURCES = Resources(cores=1, memory_gib=3)

PAGE_MEMORY_MIB = 1024
MAX_GROWTH_MIB = PAGE_MEMORY_MIB * 5 // 4
WRITER_COUNT, COMMITS_PER_WRITER = 3, 270


def read_anonymous_memory_mib(process_id: int) -> int:
    lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon"))


def check_memory(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    disk = cluster.directory / "s1"
    disk.mkdir()
    run_command("truncate", "--size", "500M", f"{disk}.image")
    run_command("mkfs.ext4", "-q", f"{disk}.image")
    run_command("mount", "-o", "loop", f"{disk}.image", disk)
    is_frozen = False
    try:
        import_database(
            cluster,
            "files",
            "CREATE TABLE chunks(id INTEGER PRIMARY KEY, body BLOB)",
            f"{generate_series(4000)} INSERT INTO chunks SELECT x, randomblob(4000) FROM series",
        )
        server = cluster.start_server("s1", "--page-memory", f"{PAGE_MEMORY_MIB}MiB", "--retention", "1s")
        cluster.execute_sql("files", "PRAGMA user_version = 1")
        time.sleep(3)
        idle_mib = peak_mib = read_anonymous_memory_mib(server.process.pid)
        if not is_control:
            run_command("fsfreeze", "--freeze", disk)
            is_frozen = True

        def send_commits() -> None:
            for _ in range(COMMITS_PER_WRITER):
                cluster.execute_sql("files", "UPDATE chunks SET body = randomblob(4000) WHERE id <= 256")

        writers = [threading.Thread(target=send_commits) for _ in range(WRITER_COUNT)]
        for writer in writers:
            writer.start()
        while any(writer.is_alive() for writer in writers):
            peak_mib = max(peak_mib, read_anonymous_memory_mib(server.process.pid))
            time.sleep(0.1)
        summary = f"anonymous memory grew from {idle_mib} to {peak_mib} MiB with --page-memory {PAGE_MEMORY_MIB}MiB"
        if peak_mib - idle_mib > MAX_GROWTH_MIB:
            raise BugFound(f"expected a growth of at most {MAX_GROWTH_MIB} MiB; {summary}")
        return summary
    finally:
        if is_frozen:
            run_command("fsfreeze", "--unfreeze", disk)
        cluster.stop_all()
        run_command("umount", disk)


run_case(check_memory)
