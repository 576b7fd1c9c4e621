"""Sustained writes of 2 MB each grow a server's memory without bound, as nothing slows writers for compaction.

Trigger: one server with a link of 1 Gbit/s to the store. 12 tenants each have one client that replaces
blobs of 2 MB, one at a time, in a table of 50 MB. The log tail holds every such commit in memory until it
is merged, and merges get less of the link than commits. The case stops at 4,000 MiB, and needs 6 GB of disk.

Expected: about 640 MiB, plus --page-memory (1 GiB), plus three times the largest transaction
(docs/operations.md, Sizing); writes past that may wait or be refused.
Control: blobs of 5 MB at the same or a higher byte rate. Commits over 4 MiB are not held in the tail.
"""

import collections
import random
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.processes import MIB, get_resident_bytes

CASES = [Case(bug=63)]

RESOURCES = Resources(seconds=110, cores=2, memory_gib=13)

TENANT_COUNT = 12
MAX_EXPECTED_MIB = 640 + 1024 + 3 * TENANT_COUNT * 5
STOP_MIB = 4000


def load_blobs(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--client-mb-per-s", 125)
    (server,) = cluster.start_servers(1, "--worker-threads", 4)
    blob_mb, results, is_stopped = 5 if is_control else 2, collections.Counter(), threading.Event()

    def write_blobs(tenant: str) -> None:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t(id INTEGER PRIMARY KEY, body)")
        while not is_stopped.is_set():
            try:
                cluster.execute_sql(
                    tenant, f"REPLACE INTO t VALUES ({random.randrange(50 // blob_mb)}, randomblob({blob_mb}000000))"
                )
                results["ok"] += 1
            except RequestError as error:
                results[error.code] += 1
                time.sleep(0.1)

    for index in range(TENANT_COUNT):
        threading.Thread(target=write_blobs, args=(f"t{index}",), daemon=True).start()
    samples = [0]
    while samples[-1] < STOP_MIB and results["ok"] * blob_mb < 4500 and len(samples) < 30:
        time.sleep(5)
        samples.append(get_resident_bytes(server) // MIB)
    is_stopped.set()
    summary = f"resident MiB every 5 s: {samples[1:]}; results {dict(results)}"
    if max(samples) > MAX_EXPECTED_MIB:
        raise BugFound(f"expected at most {MAX_EXPECTED_MIB} MiB; {summary}")
    return summary


run_case(load_blobs)
