"""A delayed `copy` overwrites the manifest of a recovered cluster, although that cluster has changed it.

Trigger: the store holds one manifest write of `copy` (`stall`). A server starts on the copy, takes 30 writes
and compacts, which changes the manifest. The write is released and fails its condition. `copy` then reads
the recovered cluster's manifest and replaces it, without checking that it is still the copy's writer.

Expected (docs/disaster-recovery.md): "The first server ends the copy for good: `pagefill copy` refuses to
write to it again". The 30 acknowledged rows stay.

`--control` kills `copy` before its write is released, so only that conditional write arrives.
"""

import time

from harness import STORE_URL, BugFound, Case, Cluster, RequestError, run_case, send_request, wait_until
from support.backup import COPY_BUCKET, run_copy, start_copy, start_server_on_bucket

CASES = [Case(bug=26)]

COUNT_SQL = "SELECT count(*) FROM t WHERE id > 0"


def run_delayed_copier_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(id)")
    assert run_copy(cluster)[0].returncode == 0
    cluster.execute_sql("acme", "INSERT INTO t VALUES (0)")
    cluster.set_store_faults({"kind": "stall", "client": "copier", "method": "PUT", "key_contains": "/manifest"})
    copier = start_copy(cluster, "copier", "--interval", "1m")
    wait_until(lambda: send_request("GET", f"{STORE_URL}/_stats")[1]["fault_count"], "the stalled write")
    server.stop_process()

    recovered_server = start_server_on_bucket(cluster, "r1", COPY_BUCKET)
    for row_id in range(1, 31):
        cluster.execute_sql("acme", f"INSERT INTO t VALUES ({row_id})", via=recovered_server)
    cluster.call_admin("POST", "tenants/acme/compact", via=recovered_server)
    if is_control:
        copier.kill()
    cluster.set_store_faults()
    time.sleep(5)
    results = []
    for _ in range(2):
        try:
            results.append(cluster.execute_sql("acme", COUNT_SQL, via=recovered_server))
        except RequestError as error:
            results.append(str(error))
        recovered_server.stop_process()
        start_server_on_bucket(cluster, "r1", COPY_BUCKET)
    if results != [[(30,)]] * 2:
        raise BugFound(f"expected 30 rows before and after a restart of the recovered server; got {results}")
    return "the recovered tenant kept its 30 rows"


run_case(run_delayed_copier_case)
