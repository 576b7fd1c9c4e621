"""A copy of a copy cannot be updated: each tenant that has changed fails as diverged.

Trigger: `copy` from the source to `recovery`, and from `recovery` to `rehearsal`. No server starts on either.
The tenant gets one more write, and both copies run again.

Expected (docs/disaster-recovery.md): a copy can itself be copied, and a round brings each tenant to the
state of its source, so the second round to `rehearsal` exits with 0 and has both rows.

`--control` leaves out the second write.
"""

from harness import BugFound, Case, Cluster, run_case
from support.backup import COPY_BUCKET, query_backup, run_copy

CASES = [Case(bug=82)]


def run_chained_copy_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(id)", "INSERT INTO t VALUES (1)")
    cluster.call_admin("POST", "tenants/acme/compact")
    assert run_copy(cluster)[0].returncode == 0
    assert run_copy(cluster, COPY_BUCKET, "rehearsal")[0].returncode == 0
    if not is_control:
        cluster.execute_sql("acme", "INSERT INTO t VALUES (2)")
    assert run_copy(cluster)[0].returncode == 0
    result, _ = run_copy(cluster, COPY_BUCKET, "rehearsal")
    expected_rows = query_backup(cluster, COPY_BUCKET, "acme", "SELECT id FROM t")
    actual_rows = query_backup(cluster, "rehearsal", "acme", "SELECT id FROM t")
    if result.returncode != 0 or actual_rows != expected_rows:
        raise BugFound(
            f"expected exit status 0 and rows {expected_rows}; got exit status {result.returncode}, "
            f"rows {actual_rows} and: {result.stderr.strip()}"
        )
    return "the copy of the copy is current"


run_case(run_chained_copy_case)
