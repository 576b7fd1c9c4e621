"""Starts, measures and limits processes."""

import glob
import os
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

from harness import Cluster, Server

MIB = 1 << 20


def read_resident_mib(server: Server) -> int:
    """Return the anonymous resident memory of `server`."""
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) // 1024


def get_option(name: str, default: str) -> str:
    return sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default


def read_log(cluster: Cluster, name: str) -> str:
    return (cluster.directory / f"{name}.log").read_text(errors="replace")


def run_command(*command: Any) -> str:
    return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stdout.strip()


def kill_servers(servers: list[Server]) -> None:
    """Kill `servers` at the same time, and keep their disks."""
    for server in servers:
        server.process.kill()
    for server in servers:
        server.process.wait()


def get_resident_bytes(server: Server) -> int:
    """Return the resident set size of `server`, or 0 if it has exited."""
    try:
        return int(Path(f"/proc/{server.process.pid}/statm").read_text().split()[1]) * 4096
    except (OSError, IndexError):
        return 0


def get_cpu_seconds(server: Server) -> float:
    fields = Path(f"/proc/{server.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / 100


def is_idle(server: Server) -> bool:
    """Return whether `server` uses under 5% of a core in the next second."""
    initial_cpu_seconds = get_cpu_seconds(server)
    time.sleep(1)
    return get_cpu_seconds(server) - initial_cpu_seconds < 0.05


def list_exited_servers(cluster: Cluster) -> dict[str, int]:
    """Return the exit status of each server that has exited, by node id."""
    return {name: server.process.returncode for name, server in cluster.servers.items() if not server.is_running()}


class MemoryLimiter:
    """Kills any server whose resident set exceeds `limit_bytes`, as the kernel's OOM killer would."""

    def __init__(self, cluster: Cluster, limit_bytes: int = 6000 * MIB):
        self.cluster, self.limit_bytes = cluster, limit_bytes
        self.peak_mib: dict[str, int] = {}
        self.killed: list[str] = []
        threading.Thread(target=self.watch_servers, daemon=True).start()

    def watch_servers(self) -> None:
        while True:
            for name, server in list(self.cluster.servers.items()):
                if not hasattr(server, "process") or not server.is_running():
                    continue
                resident_bytes = get_resident_bytes(server)
                self.peak_mib[name] = max(self.peak_mib.get(name, 0), resident_bytes // MIB)
                if resident_bytes > self.limit_bytes and name not in self.killed:
                    self.killed.append(name)
                    server.process.kill()
            time.sleep(0.02)


def list_child_ids(process_id: int) -> list[int]:
    child_ids = []
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        try:
            child_ids += map(int, path.read_text().split())
        except OSError:
            pass
    return child_ids


def read_process_resident_mib(process_id: int) -> int:
    """Return 0 for a process that has ended."""
    try:
        return int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) >> 8
    except OSError:
        return 0


def measure_unlinked_mib(process_id: int) -> int:
    byte_count = 0
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        try:
            byte_count += path.stat().st_blocks * 512 if os.readlink(path).endswith("(deleted)") else 0
        except OSError:
            pass
    return byte_count >> 20


def build_faketime_environment(offset_seconds: float) -> dict[str, str]:
    """Return the variables that shift a process's wall clock, and leave its monotonic clock unchanged."""
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    return {"LD_PRELOAD": library, "FAKETIME": f"{offset_seconds:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def set_wall_clock_offset(directory: Path, offset_seconds: int) -> dict[str, str]:
    """Shift the wall clock of each process that has the returned variables, also if it is running."""
    offset_path = directory / "wall_clock_offset"
    offset_path.with_suffix(".new").write_text(f"{offset_seconds:+}\n")
    offset_path.with_suffix(".new").replace(offset_path)
    environment = build_faketime_environment(0)
    del environment["FAKETIME"]
    return environment | {"FAKETIME_TIMESTAMP_FILE": str(offset_path), "FAKETIME_NO_CACHE": "1"}
