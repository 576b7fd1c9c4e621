"""The sorts in a large tenant's writes count toward no limit of the server, and fill its data disk.

Trigger: a tenant of 160 MB, with a size quota of 200 MiB, runs `INSERT ... SELECT` over a cross join with `ORDER BY`.
Each file in the data directory may have 4 GiB, and neither their number nor their sum is limited.

Expected (N4): "Sorts, temporary tables and cursors, for the whole server" end with `SQLITE_FULL` at
`--max-temporary-size`, 128 MiB here. The case stops at 1 GiB, over six times the tenant's size.
`--control` runs the same `SELECT` without the `INSERT`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.authentication import create_tenant, start_cluster
from support.processes import measure_unlinked_mib

CASES = [Case(bug=381)]
RESOURCES = Resources(cores=1, memory_gib=3)
MAX_USED_MIB = 1024


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    (server,) = start_cluster(cluster, 1, "--max-temporary-size", "128MiB")
    token = create_tenant(cluster, "acme", size_quota="200MiB")
    ids = "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 40000)"
    cluster.execute_sql("acme", f"{ids} INSERT INTO t SELECT zeroblob(4000) FROM ids", token=token)
    query = "SELECT a.value FROM t AS a, t AS b ORDER BY random()"
    sql = query if is_control else f"INSERT INTO t {query}"
    statement, peak_mib = ThreadPoolExecutor(1).submit(cluster.execute_sql, "acme", sql, token=token), 0
    while not statement.done():
        if (peak_mib := max(peak_mib, measure_unlinked_mib(server.process.pid))) > MAX_USED_MIB:
            raise BugFound(f"expected SQLITE_FULL within --max-temporary-size of 128 MiB; the sort has {peak_mib} MiB")
        time.sleep(0.05)
    error = statement.exception()
    assert isinstance(error, RequestError), error
    return f"the statement got {error.code} at {peak_mib} MiB"


run_case(run_scenario)
