"""An import that is interrupted during its first upload sends the whole database again.

Trigger: Ctrl-C when all but one segment of a 100 MB database are in the bucket. Progress is recorded only after
the whole first layer, which is nearly all of an import's work.

Expected (M17): the second run "continues from what it had uploaded".
`--control` interrupts just after the first layer is recorded, while the import waits for the source's write lock.
"""

import signal
import time

from harness import STORE_URL, BugFound, Case, Cluster, run_case, send_request, wait_until
from support.migration import open_database, start_import

CASES = [Case(bug=90)]


def read_uploaded_mb(client: str) -> int:
    clients = send_request("GET", f"{STORE_URL}/_stats")[1]["clients"]
    return clients.get(f"127.0.0.1/{client}", {}).get("bytes_received", 0) // 1_000_000


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript("""
        CREATE TABLE files AS WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 100)
        SELECT randomblob(1000000) AS body FROM ids;
        PRAGMA wal_checkpoint(TRUNCATE);
    """)
    source.execute("BEGIN IMMEDIATE")
    if not is_control:
        cluster.set_store_faults(
            {"kind": "stall", "client": "import1", "method": "PUT", "key_contains": "/layer", "count": 1}
        )
    first_import = start_import(cluster, "import1", "acme", path, "--cutover")
    wait_until(lambda: read_uploaded_mb("import1") >= 100, "the upload")
    time.sleep(1.5)
    first_import.send_signal(signal.SIGINT)
    assert first_import.wait(30) == 1
    cluster.set_store_faults()
    source.execute("ROLLBACK")
    assert start_import(cluster, "import2", "acme", path, "--cutover").wait(60) == 0
    summary = (
        f"the first run uploaded {read_uploaded_mb('import1')} MB, and the second {read_uploaded_mb('import2')} MB"
    )
    if read_uploaded_mb("import2") > 50:
        raise BugFound(f"expected the second run to upload only the rest; {summary}")
    return summary


run_case(run_scenario)
