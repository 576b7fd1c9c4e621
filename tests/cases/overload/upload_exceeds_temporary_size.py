"""An upload's full-text check has no timeout, and its rebuild fills `TMPDIR` beyond `--max-temporary-size`.

Trigger: a valid 20 KiB file whose FTS5 table takes its content from a recursive view without an end. A tenant can
create this schema with plain SQL. It is uploaded with `rebuild_fts=true`.
With `--hang`, the view returns no row and no parameter is needed. Four such uploads also block every download.

Expected (N4, P3): an error, within the 64 MiB that the server has here, and soon after its statement timeout of 2 s.
`--control` ends the view after 10 rows.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import BugFound, Case, Cluster, Resources, run_case
from support.authentication import create_tenant, start_cluster
from support.http import send_http
from support.processes import measure_unlinked_mib
from support.upload import build_database, upload_database

CASES = [
    Case(bug=379),
    Case(bug=379, flags="--hang"),
]
RESOURCES = Resources(seconds=60, cores=4)
MAX_TEMPORARY_MIB = 64
TIMEOUT_SECONDS = 20


def build_script(columns: str, condition: str, is_control: bool) -> str:
    ids = f"WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT {10 if is_control else -1})"
    return f"""CREATE VIEW documents AS {ids} SELECT {columns} FROM ids WHERE {condition};
        CREATE VIRTUAL TABLE search USING fts5(body, content=documents, content_rowid=id)"""


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    flags = ["--max-temporary-size", f"{MAX_TEMPORARY_MIB}MiB", "--statement-timeout", "2s"]
    (server,) = start_cluster(cluster, 1, *flags)
    create_tenant(cluster, "other")
    executor = ThreadPoolExecutor(4)
    if "--hang" in sys.argv:
        content = build_database(cluster, build_script("id, 'word' AS body", "id < 0", is_control))
        uploads = [executor.submit(upload_database, cluster, f"acme{index}", content) for index in range(4)]
        pending_count = len(wait(uploads, TIMEOUT_SECONDS).not_done)
        url = f"{server.url}/admin/v1/tenants/other/database"
        download = send_http("GET", url, token=cluster.admin_token, timeout=10).status
        if pending_count or download != 200:
            raise BugFound(
                f"expected responses within {TIMEOUT_SECONDS} s; {pending_count} of 4 uploads have none, "
                f"and another tenant's download got {download}"
            )
        return "every upload ended"
    content = build_database(cluster, build_script("id, hex(randomblob(2000)) AS body", "true", is_control))
    upload = executor.submit(upload_database, cluster, "acme", content, "?rebuild_fts=true", 50)
    while not upload.done():
        if (used_mib := measure_unlinked_mib(server.process.pid)) > 4 * MAX_TEMPORARY_MIB:
            raise BugFound(
                f"expected at most {MAX_TEMPORARY_MIB} MiB in TMPDIR; an upload of {len(content)} bytes has "
                f"{used_mib} MiB there, and goes on"
            )
        time.sleep(0.1)
    return f"the upload ended with status {upload.result().status}"


run_case(run_scenario)
