"""`purge` returns while the standby of an open tenant still has its rows on disk.

Without `EraseFiles`, the standby learns of the deletion only at its next probe of the bucket.
Expected (docs/undo.md): `purge` "returns when their objects and the servers' files are gone". `--control` waits 15 s
between the deletion and the purge.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.cluster import create_tenant, start_cluster

CASES = [Case(bug=453)]
TENANT_COUNT = 4
MARKER = "purged-row-marker"


def list_files_with_rows(cluster: Cluster, tenant: str) -> list[str]:
    paths = []
    for path in cluster.directory.glob(f"s?/tenants/{tenant}/*"):
        try:
            if MARKER.encode() in path.read_bytes():
                paths.append(str(path.relative_to(cluster.directory)))
        except FileNotFoundError:
            pass
    return paths


def purge_tenant(cluster: Cluster, tenant: str, is_control: bool) -> list[str]:
    _, standby, _ = create_tenant(cluster, tenant)
    cluster.execute_sql(tenant, f"INSERT INTO t VALUES (1, '{MARKER}'), (2, randomblob(500000))")
    wait_until(
        lambda: any(path.startswith(standby.node_id) for path in list_files_with_rows(cluster, tenant)), "the standby"
    )
    cluster.execute_sql(tenant, "INSERT INTO t VALUES (3, 'last')")
    cluster.call_admin("DELETE", f"tenants/{tenant}")
    time.sleep(15 if is_control else 0)
    cluster.call_admin("POST", f"tenants/{tenant}/purge")
    return list_files_with_rows(cluster, tenant)


def check_files(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, 3)
    with ThreadPoolExecutor(TENANT_COUNT) as pool:
        results = pool.map(lambda index: purge_tenant(cluster, f"app{index}", is_control), range(TENANT_COUNT))
    if paths := [path for paths in results for path in paths]:
        raise BugFound(f"expected no file with the rows after purge, got {paths}")
    return "no file has the rows"


run_case(check_files)
