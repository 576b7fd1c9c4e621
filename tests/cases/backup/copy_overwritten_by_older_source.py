"""`copy` replaces a good copy with an older source, once a server has opened the tenant there.

Trigger: 40 rows are acknowledged and copied. The source bucket then goes back to the state that it had
after row 10 (as after a restore of the store from a snapshot). A round of `copy` refuses that source,
as documented. A server then starts on the source and executes one write, which begins a new epoch.

Expected (docs/disaster-recovery.md): "A tenant that is damaged, missing or older in the source fails and
keeps its copy", so the next round also exits with 1 and the copy keeps 40 rows.

`--lost-records` is a variant: the source loses only its last 3 log records.
`--control` starts no server on the older source.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.backup import COPY_BUCKET, SOURCE_BUCKET, query_backup, run_copy
from support.store import list_keys, send_object_request

CASES = [
    Case(bug=25),
    Case(bug=25, flags="--lost-records"),
]

COUNT_SQL = "SELECT count(*) FROM t WHERE id > 0"


def read_source_objects() -> dict[str, bytes]:
    return {key: send_object_request("GET", SOURCE_BUCKET, key) for key in list_keys(SOURCE_BUCKET, "/acme/")}


def run_older_source_case(cluster: Cluster, is_control: bool) -> str:
    has_lost_records = "--lost-records" in sys.argv
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(id INTEGER PRIMARY KEY)")
    for row_id in range(1, 41):
        cluster.execute_sql("acme", f"INSERT INTO t VALUES ({row_id})")
        if row_id in (10, 35):
            cluster.call_admin("POST", "tenants/acme/compact")
        if row_id == 10:
            snapshot = read_source_objects()
    result, report = run_copy(cluster)
    assert result.returncode == 0 and query_backup(cluster, COPY_BUCKET, "acme", COUNT_SQL) == [(40,)], report

    server.stop_process(wipe_disk=True)
    if has_lost_records:
        for key in list_keys(SOURCE_BUCKET, "/acme/log/")[-3:]:
            send_object_request("DELETE", SOURCE_BUCKET, key)
    else:
        for key in set(list_keys(SOURCE_BUCKET, "/acme/")) - set(snapshot):
            send_object_request("DELETE", SOURCE_BUCKET, key)
        for key, body in snapshot.items():
            send_object_request("PUT", SOURCE_BUCKET, key, body)
    result, report = run_copy(cluster)
    assert has_lost_records or (result.returncode, report["failed_tenants"]) == (1, ["acme"]), report

    if not is_control:
        cluster.start_server("s1")
        cluster.execute_sql("acme", "INSERT INTO t VALUES (-1)")
    result, report = run_copy(cluster)
    [(row_count,)] = query_backup(cluster, COPY_BUCKET, "acme", COUNT_SQL)
    if row_count != 40:
        try:
            earlier_state = query_backup(cluster, COPY_BUCKET, "acme", COUNT_SQL, "--txid", 42)
        except RuntimeError as error:
            earlier_state = str(error).split(": ", 1)[1].strip()
        raise BugFound(
            f"expected exit status 1 and 40 rows in the copy; got exit status {result.returncode}, "
            f"failed_tenants={report['failed_tenants']} and {row_count} rows; restore --txid 42 of the copy: {earlier_state}"
        )
    return "the copy kept 40 rows"


run_case(run_older_source_case)
