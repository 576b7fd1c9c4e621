"""A server that cannot read its write-ahead log at one start overwrites it, and the commits are lost for good.

Trigger: all three servers of a `replicated` tenant crash with unshipped commits, and two lose their disks.
The third starts once while reads of its intact log fail with EIO, and then again with a working disk.

Expected: `accept-data-loss` opens the tenant with every acknowledged row once the disk is readable.
`--control` unmounts the log's directory for that start instead.
"""

import shutil
import subprocess
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.cluster import create_replicated_tenant

CASES = [Case(bug=7)]

ROW_COUNT = 20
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


def run_restarts(cluster: Cluster, is_control: bool) -> str:
    library_path = cluster.directory / "read_error.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
    subprocess.run(command, input=READ_ERROR_SOURCE, text=True, check=True)
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", 2)
    *lost, survivor = create_replicated_tenant(cluster, "app", "CREATE TABLE t(v)")
    cluster.execute_sql("app", "INSERT INTO t VALUES (0)")
    cluster.call_admin("POST", "tenants/app/checkpoint")
    for value in range(1, ROW_COUNT):
        cluster.execute_sql("app", f"INSERT INTO t VALUES ({value})")
    for server in cluster.servers.values():
        server.process.kill()
    for server in cluster.servers.values():
        server.stop_process(wipe_disk=server in lost)

    wal_directory, unmounted_directory = survivor.data_directory / "wal", cluster.directory / "unmounted"
    if is_control:
        wal_directory.rename(unmounted_directory)
    cluster.start_server(survivor.node_id, environment={} if is_control else {"LD_PRELOAD": str(library_path)})
    time.sleep(1)
    survivor.stop_process()
    if is_control:
        shutil.rmtree(wal_directory)
        unmounted_directory.rename(wal_directory)
    for server in (survivor, *lost):
        cluster.start_server(server.node_id)

    def count_rows() -> int:
        return cluster.execute_sql("app", "SELECT count(*) FROM t")[0][0]

    # One log decides only with an operator's consent.
    cluster.call_admin("POST", "tenants/app/accept-data-loss")
    row_count = wait_until(count_rows, "the tenant", 20)
    if row_count != ROW_COUNT:
        raise BugFound(f"expected {ROW_COUNT} rows, got {row_count}")
    return f"{row_count} rows"


run_case(run_restarts)
