"""The checks of a small uploaded file allocate memory without a limit, also after the client has disconnected.

Trigger: a valid 8 KiB file whose trigger names `rowid` and has 30 nested CTEs that each use a column twice. In a tenant,
that statement ends with `SQLITE_NOMEM`. The server's child `pagefill explain-with-view-rowids` has no heap limit.
With `--findings`, a file of 0.8 MB has 100,000 rows that each violate 1,500 `NOT NULL` clauses. The server itself
collects the 150 million findings of `quick_check`.

Expected (N4, P3): a response, within `--max-sqlite-heap-size` (256 MiB here) and a margin. The case stops at 1.5 GiB.
`--control` has 3 CTEs, or 10 rows.
"""

import contextlib
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case
from support.authentication import start_cluster
from support.processes import list_child_ids, read_process_resident_mib
from support.upload import build_database, upload_database

CASES = [
    Case(bug=379),
    Case(bug=379, flags="--findings"),
]
RESOURCES = Resources(seconds=60, cores=1, memory_gib=2)
MAX_RESIDENT_MIB = 1536


def build_trigger_script(depth: int) -> str:
    levels = ["c0 AS (SELECT rowid AS a FROM t)"]
    levels += [f"c{index + 1} AS (SELECT a + a AS a FROM c{index})" for index in range(depth)]
    query = f"WITH {', '.join(levels)} SELECT a FROM c{depth}"
    return f"CREATE TABLE t(a); CREATE TRIGGER nested AFTER INSERT ON t BEGIN SELECT ({query}); END"


def build_findings_script(row_count: int) -> str:
    columns = ", ".join(f"c{index} NOT NULL" for index in range(1500))
    return f"""CREATE TABLE t(a);
        WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT {row_count}) INSERT INTO t SELECT 1 FROM ids;
        PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE TABLE t(a, {columns})'"""


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    (server,) = start_cluster(cluster, 1, "--max-sqlite-heap-size", "256MiB", "--statement-timeout", "2s")
    if "--findings" in sys.argv:
        content = build_database(cluster, build_findings_script(10 if is_control else 100_000))
    else:
        content = build_database(cluster, build_trigger_script(3 if is_control else 30))
    server_id, started_at = server.process.pid, time.monotonic()
    upload = ThreadPoolExecutor(1).submit(upload_database, cluster, "acme", content, timeout=50)
    try:
        while not upload.done():
            server_mib, child_mib = (
                read_process_resident_mib(server_id),
                sum(map(read_process_resident_mib, list_child_ids(server_id))),
            )
            if server_mib + child_mib > MAX_RESIDENT_MIB:
                raise BugFound(
                    f"expected a response to the upload of {len(content)} bytes within {MAX_RESIDENT_MIB} MiB; after "
                    f"{time.monotonic() - started_at:.0f} s the server has {server_mib} MiB and its child {child_mib} MiB"
                )
            time.sleep(0.02)
    finally:
        for child_id in list_child_ids(server_id):
            with contextlib.suppress(ProcessLookupError):
                os.kill(child_id, signal.SIGKILL)
    return f"the upload ended with status {upload.result().status}"


run_case(run_scenario)
