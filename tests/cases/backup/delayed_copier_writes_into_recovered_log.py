"""A delayed `copy` writes the original's log records into a tenant of the recovered cluster.

Trigger: `copy` is copying the tenant `acme` for the first time when the store holds its requests. A cluster starts on
the copy, which lacks `acme`, so the operator creates it again, and clients commit 3 rows. The store then continues.
By default it holds the PUTs of log records, which then replace the new tenant's. With `--before-records` it holds only
the PUT of the boot pack: `copy` starts all writes of records after the recovered cluster has ended the copy.

Expected (R20, D2): "The first server ends the copy for good". The new tenant keeps exactly its 3 rows.
`--control` releases the requests before the recovered cluster starts, and the operator deletes the copied tenant.
"""

import sys
import time

from harness import STORE_URL, BugFound, Case, Cluster, RequestError, run_case, send_request, wait_until
from support.backup import COPY_BUCKET, run_copy, start_copy, start_server_on_bucket

CASES = [
    Case(bug=26),
    Case(bug=26, flags="--before-records"),
]

EXPECTED_ROWS = [("recovered 0",), ("recovered 1",), ("recovered 2",)]


def create_rows(cluster: Cluster, prefix: str, row_count: int) -> None:
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(value)")
    for index in range(row_count):
        cluster.execute_sql("acme", f"INSERT INTO t VALUES ('{prefix} {index}')")


def check_recovered_log(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/other")
    assert run_copy(cluster)[0].returncode == 0
    create_rows(cluster, "original", 6)
    key = "/acme/boot" if "--before-records" in sys.argv else "/acme/log/"
    cluster.set_store_faults({"kind": "stall", "client": "copier", "method": "PUT", "key_contains": key})
    copier = start_copy(cluster, "copier", "--interval", "1m")
    wait_until(lambda: send_request("GET", f"{STORE_URL}/_stats")[1]["fault_count"], "the stalled write")
    server.stop_process()
    if is_control:
        cluster.set_store_faults()
        time.sleep(3)

    recovered_server = start_server_on_bucket(cluster, "r1", COPY_BUCKET)
    if is_control:
        cluster.call_admin("DELETE", "tenants/acme")
    create_rows(cluster, "recovered", 3)
    cluster.set_store_faults()
    time.sleep(3)
    print("copy:", copier.poll(), (cluster.directory / "copier.log").read_text()[-200:].strip())
    recovered_server.stop_process(wipe_disk=True)
    start_server_on_bucket(cluster, "r1", COPY_BUCKET)
    try:
        rows = cluster.execute_sql("acme", "SELECT value FROM t")
    except RequestError as error:
        rows = error
    if rows != EXPECTED_ROWS:
        raise BugFound(f"expected {EXPECTED_ROWS} after the recovered server lost its disk; got {rows}")
    return "the new tenant kept its rows"


run_case(check_recovered_log)
