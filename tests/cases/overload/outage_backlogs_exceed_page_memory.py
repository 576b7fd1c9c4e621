"""In a store outage, a server holds the backlogs of all its `replicated` groups in memory, outside `--page-memory`.

Three servers with `--page-memory 256MiB` own one tenant each. While the store is down, each tenant commits 100 MB in
rows of 500 kB, which is within its limit of 128 MiB. Expected: no server's peak resident memory exceeds three times
`--page-memory` (docs/operations.md, Sizing). `--control` sends the same writes while the store is up.
"""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BugFound, Case, Cluster, RequestError, Resources, Server, run_case, wait_until
from support.cluster import SERVER_FLAGS, create_tenant

CASES = [Case(bug=427)]
RESOURCES = Resources(seconds=60, cores=2, memory_gib=6)
PAGE_MEMORY_MIB = 256
ROW_COUNT = 200


def read_peak_resident_mib(server: Server) -> int:
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{server.process.pid}/status").read_text())[1]) // 1024


def check_peak_memory(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(3, *SERVER_FLAGS, "--page-memory", f"{PAGE_MEMORY_MIB}MiB")
    tenants_by_owner: dict[str, str] = {}
    for index in range(30):
        owner, _, _ = create_tenant(cluster, f"app{index}", "replicated")
        tenants_by_owner.setdefault(owner.node_id, f"app{index}")
        if len(tenants_by_owner) == len(servers):
            break
    for tenant in tenants_by_owner.values():
        wait_until(lambda: cluster.call_admin("GET", f"tenants/{tenant}")["state"] == "complete", "the fill")
    if not is_control:
        cluster.set_store_faults({"kind": "down"})

    def insert_rows(owner_id: str) -> int:
        """Return the number of acknowledged rows. A server may refuse writes to stay within its memory."""
        for row_count in range(ROW_COUNT):
            try:
                sql = "INSERT INTO t(value) VALUES (randomblob(500000))"
                cluster.execute_sql(tenants_by_owner[owner_id], sql, via=cluster.servers[owner_id])
            except RequestError:
                return row_count
        return ROW_COUNT

    with ThreadPoolExecutor() as pool:
        row_counts = list(pool.map(insert_rows, tenants_by_owner))
    peaks_mib = [read_peak_resident_mib(server) for server in servers]
    result = f"peak resident memory of {peaks_mib} MiB after {row_counts} rows"
    if max(peaks_mib) > 3 * PAGE_MEMORY_MIB:
        raise BugFound(
            f"expected at most {3 * PAGE_MEMORY_MIB} MiB with --page-memory {PAGE_MEMORY_MIB}MiB, got a {result}"
        )
    return result


run_case(check_peak_memory)
