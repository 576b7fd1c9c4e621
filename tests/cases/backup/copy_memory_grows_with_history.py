"""`copy` holds the log records of all tenants in memory at once when the destination is slower than the source.

Trigger: 24 tenants of 1 MB have 60 commits of 1 MB each in their retained logs. The destination takes 1 s for
each write. The first round runs with a data segment limit of 1 GiB.

Expected: the round completes. `copy` limits layer segments to 32 of 16 MiB for all tenants together, and
records should have a similar limit.

`--control` leaves out the memory limit, and prints the peak resident size.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, BugFound, Case, Cluster, Resources, run_case
from support.backup import COPY_BUCKET

CASES = [Case(bug=76)]

RESOURCES = Resources(cores=2, memory_gib=6)

MEMORY_LIMIT_BYTES = 1 << 30


def run_memory_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    cluster.start_server("s1")

    def load_tenant(index: int) -> None:
        cluster.call_admin("PUT", f"tenants/t{index}")
        cluster.execute_sql(f"t{index}", "CREATE TABLE t(id INTEGER PRIMARY KEY, value)")
        for _ in range(60):
            cluster.execute_sql(f"t{index}", "INSERT OR REPLACE INTO t VALUES (1, randomblob(1000000))")

    list(ThreadPoolExecutor(3).map(load_tenant, range(24)))
    cluster.set_store_faults(
        {"kind": "slow", "client": "copier", "method": "PUT", "key_contains": "/log/", "delay_ms": 1000}
    )
    command = [BINARY, "copy", *cluster.store_flags, "--to", f"s3://{COPY_BUCKET}"]
    if not is_control:
        # RLIMIT_DATA must be set before `exec`. Without a limit, mimalloc reserves 1 GiB at the
        # start, and a later limit of that size fails every `mmap`, those of thread stacks included.
        command = ["prlimit", "--core=0", f"--data={MEMORY_LIMIT_BYTES}", *command]
    copier = cluster.start_process("copier", command)
    _, wait_status, usage = os.wait4(copier.pid, 0)
    output = (cluster.directory / "copier.log").read_text().strip()[-200:]
    result = f"exit code {os.waitstatus_to_exitcode(wait_status)} at a peak of {usage.ru_maxrss >> 10} MiB: {output}"
    if wait_status != 0:
        raise BugFound(f"expected the round to complete within 1 GiB; got {result}")
    return result


run_case(run_memory_case)
