"""A disk that can lose what it has not synced."""

import ctypes
import fcntl
import os
import random
import struct
import subprocess
from pathlib import Path

from harness import wait_until
from support.links import run_commands

FS_IOC_SHUTDOWN, SHUTDOWN_NO_LOG_FLUSH, SYNC_RANGE_FLAGS = 0x8004587D, 2, 7


class Disk:
    """ext4 on a loop device. Call `enter_mount_namespace` first."""

    def __init__(self, directory: Path, size: str = "3G"):
        self.directory, self.image = directory, directory.with_name(directory.name + ".image")
        directory.mkdir()
        run_commands(f"truncate --size {size} {self.image}", f"mkfs.ext4 -q -b 4096 -J size=16 {self.image}")
        self.mount_image()

    def mount_image(self) -> None:
        run_commands(f"mount -o loop,discard,noinit_itable {self.image} {self.directory}")

    def write_back_random_ranges(self) -> None:
        """Write a random part of the dirty pages, as the kernel may at any time, and perhaps commit the journal."""
        for path in [path for path in self.directory.rglob("*") if path.is_file() and random.random() < 0.6]:
            with open(path, "rb") as file:
                size = os.fstat(file.fileno()).st_size
                for _ in range(random.choice([1, 20, 200])):
                    offset, length = random.randrange(size + 1), random.choice([1, 1 << 16, 1 << 20])
                    ctypes.CDLL(None).sync_file_range(
                        file.fileno(), ctypes.c_long(offset), ctypes.c_long(length), SYNC_RANGE_FLAGS
                    )
        if random.random() < 0.7:
            with open(self.directory / "journal-commit", "wb") as file:
                os.fsync(file.fileno())

    def fail_disk(self) -> None:
        """Drop everything that is not synced. Later calls on its files return EIO."""
        descriptor = os.open(self.directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_NO_LOG_FLUSH))
        os.close(descriptor)

    def remount_image(self) -> None:
        wait_until(
            lambda: subprocess.run(["umount", self.directory], check=False, capture_output=True).returncode == 0,
            "umount",
            20,
        )
        self.mount_image()
