"""`copy` takes a tenant for unchanged, and exits with 0, if the source has lost the first record after the last round.

Trigger: after a round, the tenant commits three rows. The store loses the record of the first; the other two exist.

Expected (docs/format.md, Log record; docs/disaster-recovery.md): `copy` detects the loss of a record before the last,
and a tenant that "lacks a retained log record, fails". It must not report a complete round without those commits.

`--control` loses the second record instead.
"""

from harness import BugFound, Case, Cluster, run_case
from support.backup import COPY_BUCKET, SOURCE_BUCKET, query_backup, run_copy
from support.store import list_keys, send_object_request

CASES = [Case(bug=99)]


def run_lost_record_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(value)")
    cluster.call_admin("POST", "tenants/acme/compact")
    assert run_copy(cluster)[0].returncode == 0
    for value in range(3):
        cluster.execute_sql("acme", f"INSERT INTO t VALUES ({value})")
    server.stop_process()
    lost_key = list_keys(SOURCE_BUCKET, "/acme/log/")[-2 if is_control else -3]
    send_object_request("DELETE", SOURCE_BUCKET, lost_key)
    verification = cluster.run_cli("verify", "acme", *cluster.store_flags, check=False)
    assert verification.returncode == 1

    result, report = run_copy(cluster)
    if result.returncode == 0:
        rows = query_backup(cluster, COPY_BUCKET, "acme", "SELECT value FROM t")
        raise BugFound(
            f"expected the round to fail with {lost_key}; it exited with 0 and {report}, and the copy has {rows} "
            f"of 3 acknowledged rows; verify: {verification.stderr}"
        )
    return "the round fails"


run_case(run_lost_record_case)
