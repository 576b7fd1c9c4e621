"""`drain` exits with 0 for a server whose unread write-ahead log holds the only copy of `replicated` commits.

Trigger: all three members crash with unshipped commits, and two return on empty disks. The third starts while
reads of its intact log fail with EIO. The operator retires it: `drain`, SIGTERM, and the disk is discarded.
With `--unmounted`, the log's directory is absent at that start instead.
With `--idle`, every commit is in the bucket and all three restart with their disks; all three are retired.

Expected (CHANGELOG.md): "`drain` fails while a `replicated` tenant still depends on the server's write-ahead log".
`--control` leaves the log readable.
"""

import signal
import subprocess
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until

CASES = [
    Case(bug=124),
    Case(bug=124, flags="--unmounted"),
    Case(bug=124, flags="--idle"),
]

RESOURCES = Resources(seconds=50)

ROW_COUNT = 20
FLAGS = ("--worker-threads", "2")
READ_ERROR_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Fails read(2) of files below a directory named wal with EIO. */
ssize_t read(int descriptor, void *buffer, size_t byte_count) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/wal/")) return errno = EIO, -1;
    return syscall(SYS_read, descriptor, buffer, byte_count);
}
"""


def check_drain(cluster: Cluster, is_control: bool) -> str:
    is_idle, is_unmounted = "--idle" in sys.argv, "--unmounted" in sys.argv and not is_control
    library_path = cluster.directory / "read_error.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
    subprocess.run(command, input=READ_ERROR_SOURCE, text=True, check=True)
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, *FLAGS, "--takeover-timeout", "3s")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    cluster.wait_for_group("app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    wait_until(lambda: cluster.call_admin("GET", "tenants/app")["is_replicating"], "replication")
    *lost, survivor = group = cluster.wait_for_group("app")
    router = next(server for server in cluster.servers.values() if server not in group)
    for value in range(0 if is_idle else ROW_COUNT):
        cluster.execute_sql("app", f"INSERT INTO t VALUES ({value})")
    for server in group:
        server.process.kill()
    for server in group:
        server.stop_process(wipe_disk=server in lost and not is_idle)
    if is_unmounted:
        (survivor.data_directory / "wal").rename(cluster.directory / "unmounted")
    has_read_error = not (is_control or is_idle or is_unmounted)
    cluster.start_server(
        survivor.node_id, *FLAGS, environment={"LD_PRELOAD": str(library_path)} if has_read_error else {}
    )
    for server in lost:
        cluster.start_server(server.node_id, *FLAGS)
    time.sleep(3)
    for server in group if is_idle else [survivor]:
        result = cluster.run_cli("drain", server.node_id, "--url", server.url, check=False)
        if result.returncode != 0:
            return f"drain refused: {result.stderr}"
        server.stop_process(signal.SIGTERM, wipe_disk=True)
    try:
        rows = cluster.execute_sql("app", "SELECT value FROM t", via=router)
    except RequestError as error:
        cluster.run_cli("accept-data-loss", "app", "--yes", "--url", router.url)
        rows = cluster.execute_sql("app", "SELECT value FROM t", via=router)
        raise BugFound(
            f"drain exited with 0; expected {0 if is_idle else ROW_COUNT} rows, got {error}, "
            f"and {len(rows)} rows after accept-data-loss"
        ) from error
    if len(rows) != (0 if is_idle else ROW_COUNT):
        raise BugFound(f"expected {ROW_COUNT} rows, got {len(rows)}")
    return f"{len(rows)} rows"


run_case(check_drain)
