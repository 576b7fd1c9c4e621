"""A server with a slow disk, or that is stopped 95% of the time, keeps its tenants and passes `/health`.

`--cpu` stops the server instead of delaying its disk calls, and `--writes` delays no reads.
`--everywhere` slows all servers, and no tenant may move.
"""

import contextlib
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator

from harness import BugFound, Case, Cluster, Resources, Server, run_case, send_request, wait_until
from support.cluster import create_tenant

CASES = [
    Case(),
    Case(flags="--cpu"),
    Case(flags="--writes"),
    Case(flags="--everywhere"),
    Case(flags="--everywhere --writes"),
]

RESOURCES = Resources(seconds=60)

TENANTS = [f"t{index}" for index in range(16)]
DELAY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
/* Adds 300 ms to each call while the file DELAY_FLAG_PATH exists. */
#define DELAY(name, ...) { \
    if (access(getenv("DELAY_FLAG_PATH"), F_OK) == 0) usleep(300000); \
    return ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__); }
ssize_t pwrite64(int file, const void *data, size_t size, off64_t offset) DELAY(pwrite64, file, data, size, offset)
int fsync(int file) DELAY(fsync, file)
int fdatasync(int file) DELAY(fdatasync, file)
"""
READ_DELAY_SOURCE = """
ssize_t pread64(int file, void *data, size_t size, off64_t offset) DELAY(pread64, file, data, size, offset)
"""


@contextlib.contextmanager
def delay_disks(cluster: Cluster, servers: list[Server]) -> Iterator[None]:
    flag_paths = [cluster.directory / f"{server.node_id}.delay" for server in servers]
    for path in flag_paths:
        path.touch()
    yield
    for path in flag_paths:
        path.unlink()


@contextlib.contextmanager
def throttle_process(server: Server) -> Iterator[None]:
    is_done = threading.Event()

    def stop_repeatedly() -> None:
        while not is_done.wait(0.005):
            server.process.send_signal(signal.SIGSTOP)
            time.sleep(0.095)
            server.process.send_signal(signal.SIGCONT)

    thread = threading.Thread(target=stop_repeatedly)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


def check_slow_server(cluster: Cluster, is_control: bool) -> str:
    library_path = cluster.directory / "delay.so"
    source = DELAY_SOURCE if "--writes" in sys.argv else DELAY_SOURCE + READ_DELAY_SOURCE
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path], input=source, text=True, check=True)
    cluster.start_store("--no-fsync")
    servers = []
    for index in range(1, 5):
        flag_path = cluster.directory / f"s{index}.delay"
        environment = {"LD_PRELOAD": str(library_path), "DELAY_FLAG_PATH": str(flag_path)}
        servers.append(cluster.start_server(f"s{index}", "--rebalance-interval=0s", environment=environment))
    for index, tenant in enumerate(TENANTS):
        create_tenant(cluster, tenant, ["bucket", "replicated"][index % 2])
        cluster.execute_sql(tenant, "INSERT INTO t VALUES (1, 'paid')")
    slow_server = cluster.wait_for_group(TENANTS[0])[0]
    other_server = next(server for server in servers if server is not slow_server)

    def list_owners() -> list[str | None]:
        return [status["owner"] for status in cluster.call_admin("GET", "tenants", via=other_server)]

    def get_health() -> int:
        return send_request("GET", f"{slow_server.url}/health")[0]

    owners = list_owners()
    if "--everywhere" in sys.argv:
        with delay_disks(cluster, servers):
            time.sleep(15)
            if (get_health(), list_owners()) != (200, owners):
                raise BugFound(f"with every disk slow, owners {owners} became {list_owners()}")
        return "no tenant moved"
    with throttle_process(slow_server) if "--cpu" in sys.argv else delay_disks(cluster, [slow_server]):
        started_at = time.monotonic()
        while {slow_server.node_id, None} & set(list_owners()) or get_health() == 200:
            if time.monotonic() > started_at + 30:
                raise BugFound(f"after 30 s, /health is {get_health()} and the owners are {list_owners()}")
            time.sleep(0.1)
        elapsed = time.monotonic() - started_at
        for tenant in TENANTS:
            if (rows := cluster.execute_sql(tenant, "SELECT value FROM t", via=other_server)) != [("paid",)]:
                raise BugFound(f"expected the row of {tenant}, got {rows}")
    wait_until(lambda: get_health() == 200, "the server's recovery", timeout=90)
    return f"{owners.count(slow_server.node_id)} tenants left in {elapsed:.1f} s"


run_case(check_slow_server)
