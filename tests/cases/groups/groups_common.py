"""Helpers for the scripts on replica groups and the write-ahead log."""

import subprocess
from pathlib import Path

from harness import Cluster, Server, wait_until

STALL_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Blocks fdatasync of files below a directory named wal while the file STALL_FLAG_PATH exists. */
int fdatasync(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    const char *flag_path = getenv("STALL_FLAG_PATH");
    if (flag_path && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/wal/"))
        while (access(flag_path, F_OK) == 0) usleep(5000);
    return syscall(SYS_fdatasync, descriptor);
}
"""


def get_stall_flag_path(cluster: Cluster, node_id: str) -> Path:
    return cluster.directory / f"{node_id}.stall"


def build_stall_environment(cluster: Cluster, node_id: str) -> dict[str, str]:
    """Return variables with which a server's write-ahead log syncs block while its flag file exists."""
    library_path = cluster.directory / "stall.so"
    if not library_path.exists():
        command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
        subprocess.run(command, input=STALL_SOURCE, text=True, check=True)
    return {"LD_PRELOAD": str(library_path), "STALL_FLAG_PATH": str(get_stall_flag_path(cluster, node_id))}


def wait_for_members(cluster: Cluster, servers: list[Server]) -> None:
    for server in servers:
        wait_until(
            lambda: (
                sum(node["state"] == "up" for node in cluster.call_admin("GET", "nodes", via=server)) >= len(servers)
            ),
            "the membership",
        )


def create_replicated_tenant(cluster: Cluster, tenant: str, *statements: str) -> list[Server]:
    """Create `tenant` at the level `replicated`, and return its owner, standby and witness."""
    cluster.call_admin("PUT", f"tenants/{tenant}")
    cluster.execute_sql(tenant, *statements)
    cluster.wait_for_group(tenant)
    cluster.call_admin("PATCH", f"tenants/{tenant}", {"durability": "replicated"})
    wait_until(lambda: cluster.call_admin("GET", f"tenants/{tenant}")["is_replicating"], "replication")
    return cluster.wait_for_group(tenant)


def read_resident_mib(server: Server) -> int:
    """Return the anonymous resident memory of `server`."""
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) // 1024
