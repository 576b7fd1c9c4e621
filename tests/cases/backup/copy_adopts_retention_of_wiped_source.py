"""A wiped source shortens the copy's retention, and the recovered cluster then deletes retained restore points.

Trigger: the retention is set to 30 days with `pagefill settings`. A tenant has a restore point that is 3 days old
(all clocks advance by that much). The source bucket loses every object, and a server restarts on it, as its
service manager would make it. One more round of `copy` runs, in which every tenant fails. A cluster starts on the copy.

Expected (docs/disaster-recovery.md): a tenant that is missing in the source "keeps its copy", with its restore
points. The recovered cluster has the retention of 30 days, and the restore point survives its collection.

`--control` starts no server on the wiped source.
"""

from harness import BugFound, Case, Cluster, run_case
from support.backup import COPY_BUCKET, SOURCE_BUCKET, query_backup, run_copy, start_server_on_bucket
from support.processes import build_faketime_environment
from support.store import list_keys, send_object_request

CASES = [Case(bug=27)]


def run_wiped_source_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PATCH", "settings", {"retention": "30d"})
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(id)", "INSERT INTO t VALUES (1)")
    txid = cluster.call_admin("GET", "tenants/acme")["txid"]
    cluster.execute_sql("acme", "DELETE FROM t")
    cluster.set_store_faults({"kind": "shift_date", "offset_s": 3 * 24 * 3600})
    assert run_copy(cluster)[0].returncode == 0

    server.stop_process(wipe_disk=True)
    for key in list_keys(SOURCE_BUCKET):
        send_object_request("DELETE", SOURCE_BUCKET, key)
    if not is_control:
        cluster.start_server("s1")
    result, report = run_copy(cluster)
    assert result.returncode == 1 and report.get("failed_tenants", ["acme"]) == ["acme"], result.stderr

    recovered_server = start_server_on_bucket(
        cluster, "r1", COPY_BUCKET, environment=build_faketime_environment(3 * 24 * 3600)
    )
    retention = cluster.call_admin("GET", "settings", via=recovered_server)["retention"]
    cluster.call_admin("POST", "tenants/acme/gc", via=recovered_server)
    try:
        rows = query_backup(cluster, COPY_BUCKET, "acme", "SELECT id FROM t", "--txid", txid)
    except RuntimeError as error:
        rows = str(error).split("exited with ")[1].strip()
    if (retention, rows) != ("30days", [(1,)]):
        raise BugFound(f"expected the retention 30days and [(1,)] at txid {txid}; got {retention} and {rows}")
    return "the recovered cluster kept the retention and the restore point"


run_case(run_wiped_source_case)
