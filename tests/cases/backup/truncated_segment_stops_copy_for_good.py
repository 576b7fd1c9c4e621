"""One truncated reply makes `copy` fail a tenant in every later round, although the source is intact.

Trigger: one GET of a snapshot's segment returns half of its body with a matching `Content-Length`
(`short_body`). The tenant then commits another row, and three rounds run without a fault.

Expected (docs/disaster-recovery.md): a round brings each tenant to a state from after its start, and only a tenant
that is damaged, missing or older in the source fails. The copy has both rows.

`--control` uses `corrupt_body` instead, which `copy` repairs.
"""

from harness import BugFound, Case, Cluster, run_case
from support.backup import COPY_BUCKET, query_backup, run_copy

CASES = [Case(bug=100)]


def run_truncated_segment_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE files (body)")
    assert run_copy(cluster)[0].returncode == 0
    cluster.execute_sql("acme", "INSERT INTO files VALUES (randomblob(3000000))")
    cluster.call_admin("POST", "tenants/acme/snapshot")
    fault = {"method": "GET", "key_contains": "/layers/merge-1", "client": "cli", "count": 1}
    cluster.set_store_faults(fault | {"kind": "corrupt_body" if is_control else "short_body"})
    run_copy(cluster)
    cluster.set_store_faults()
    cluster.execute_sql("acme", "INSERT INTO files VALUES ('later')")
    cluster.run_cli("verify", "acme", *cluster.store_flags)
    rounds = [run_copy(cluster)[0] for _ in range(3)]
    rows = query_backup(cluster, COPY_BUCKET, "acme", "SELECT count(*) FROM files")
    if rows != [(2,)]:
        raise BugFound(
            f"expected 2 rows in the copy, got {rows}; the rounds without a fault exited with "
            f"{[result.returncode for result in rounds]}: {rounds[-1].stderr[-250:]}"
        )
    return "the copy is current"


run_case(run_truncated_segment_case)
