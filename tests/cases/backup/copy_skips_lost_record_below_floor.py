"""`copy` skips a retained log record that the source has lost, exits with 0, and never copies it after a repair.

Trigger: between two rounds the tenant commits 10 rows and compacts, and the store loses one of those log records.
After the second round the object is put back, the tenant commits again, and a third round runs.

Expected (docs/format.md, docs/disaster-recovery.md): the second round fails and names the key, and after the
repair the copy has every restore point.

`--control` leaves out the compaction, so the lost record is after the manifest's floor.
"""

from harness import BugFound, Case, Cluster, run_case
from support.backup import COPY_BUCKET, SOURCE_BUCKET, run_copy, try_query_backup
from support.store import list_keys, send_object_request

CASES = [Case(bug=27)]


def run_lost_record_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(id)")
    cluster.call_admin("POST", "tenants/acme/compact")
    assert run_copy(cluster)[0].returncode == 0
    for row_id in range(8):
        cluster.execute_sql("acme", f"INSERT INTO t VALUES ({row_id})")
    txid = cluster.call_admin("GET", "tenants/acme")["txid"] - 1
    if not is_control:
        cluster.call_admin("POST", "tenants/acme/compact")

    key = list_keys(SOURCE_BUCKET, "/acme/log/")[-6]
    record = send_object_request("GET", SOURCE_BUCKET, key)
    send_object_request("DELETE", SOURCE_BUCKET, key)
    result, report = run_copy(cluster)
    verification = cluster.run_cli("verify", "acme", *cluster.store_flags, check=False)
    send_object_request("PUT", SOURCE_BUCKET, key, record)
    cluster.execute_sql("acme", "INSERT INTO t VALUES (8)")
    assert run_copy(cluster)[0].returncode == 0

    count_sql = "SELECT count(*) FROM t"
    assert try_query_backup(cluster, SOURCE_BUCKET, "acme", count_sql, "--txid", txid) == [(7,)]
    rows = try_query_backup(cluster, COPY_BUCKET, "acme", count_sql, "--txid", txid)
    if result.returncode == 0 or rows != [(7,)]:
        raise BugFound(
            f"expected exit status 1 without {key}, and 7 rows at txid {txid} of the copy after the repair; got exit "
            f"status {result.returncode} with failed_tenants={report['failed_tenants']} (verify: "
            f"{verification.returncode}), and {rows!r}"
        )
    return "the round failed, and the round after the repair copied the record"


run_case(run_lost_record_case)
