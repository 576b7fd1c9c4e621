"""Faults of local disks: full, stalled, and thin-provisioned with failing writeback."""

import contextlib
import ctypes
import os
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from harness import Cluster
from support.processes import run_command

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
CLONE_NEWNS = 0x00020000
DISK_SIZE = "400M"
PAGE_SIZE = 4096


def get_stall_flag_path(cluster: Cluster, node_id: str) -> Path:
    return cluster.directory / f"{node_id}.stall"


def build_stall_environment(cluster: Cluster, node_id: str) -> dict[str, str]:
    """Return variables with which a server's write-ahead log syncs block while its flag file exists."""
    library_path = cluster.directory / "stall.so"
    if not library_path.exists():
        command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
        subprocess.run(command, input=STALL_SOURCE, text=True, check=True)
    return {"LD_PRELOAD": str(library_path), "STALL_FLAG_PATH": str(get_stall_flag_path(cluster, node_id))}


def enter_mount_namespace() -> None:
    """Make later mounts private to this process and its children, so they end with them."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    run_command("mount", "--make-rprivate", "/")


def fill_file_system(path: Path) -> None:
    """Append to `path` until its file system returns ENOSPC."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for chunk_size in (1 << 20, 4096, 1024):
        try:
            while True:
                os.write(descriptor, bytes(chunk_size))
        except OSError:
            pass
    os.close(descriptor)


class ThinDisk:
    """ext4 with `dioread_lock`, on a sparse image in a tmpfs. Only its metadata is allocated."""

    def __init__(self, cluster: Cluster):
        self.pool, self.directory = cluster.directory / "pool", cluster.directory / "temporary"
        self.environment = {"TMPDIR": str(self.directory)}

    def exhaust_pool(self) -> None:
        """After this call `write` still succeeds, and the kernel's later writeback of new blocks fails."""
        fill_file_system(self.pool / "other_volumes")


@contextlib.contextmanager
def mount_thin_disk(cluster: Cluster) -> Iterator[ThinDisk]:
    enter_mount_namespace()
    disk = ThinDisk(cluster)
    disk.pool.mkdir()
    disk.directory.mkdir()
    image = disk.pool / "image"
    run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", disk.pool)
    run_command("truncate", "--size", DISK_SIZE, image)
    run_command("mkfs.ext4", "-b", PAGE_SIZE, "-E", "lazy_itable_init=0", "-q", image)
    run_command("fallocate", "--length", DISK_SIZE, image)
    run_command("mount", "-o", "loop,dioread_lock", image, disk.directory)
    run_command("fstrim", disk.directory)
    try:
        yield disk
    finally:
        cluster.stop_all()
        run_command("umount", disk.directory)
        run_command("umount", "--lazy", disk.pool)


def drop_cached_pages(process_id: int, directory: Path, keeps_temporary_tables: bool) -> None:
    """Write back and drop the cached pages of the files that `process_id` has open in `directory`."""
    with contextlib.suppress(OSError):
        for link in Path(f"/proc/{process_id}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(link).startswith(f"{directory}/") and link.is_file():
                    with open(link, "rb") as file:
                        # A database file has a length that is a multiple of the page size. A sort's file has not.
                        if not keeps_temporary_tables or link.stat().st_size % PAGE_SIZE != 0:
                            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def reclaim_page_cache(process_id: int, directory: Path, keeps_temporary_tables: bool = False) -> Iterator[None]:
    """Call `drop_cached_pages` every 5 ms, which stands for memory pressure. No file is written."""
    is_done = threading.Event()

    def reclaim_until_done() -> None:
        while not is_done.wait(0.005):
            drop_cached_pages(process_id, directory, keeps_temporary_tables)

    thread = threading.Thread(target=reclaim_until_done)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


def count_zeroed_pages(path: Path) -> int:
    with open(path, "rb") as file:
        return sum(page == bytes(PAGE_SIZE) for page in iter(lambda: file.read(PAGE_SIZE), b""))
