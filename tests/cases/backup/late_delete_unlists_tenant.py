"""One late DELETE request removes a live tenant from `tenants/` for good, so `copy` and `verify --all` skip it.

Trigger: a tenant is deleted by mistake and undeleted. The store closes the connection of the deletion's
first DELETE request and executes that request 3 s later (`apply_late`). The server has repeated it by then.

Expected: the undeleted tenant is listed, `verify --all` checks it, and `copy` keeps it in the second
bucket, where a recovered cluster serves its rows (docs/disaster-recovery.md: "a copy of all backups").

`--fork` is a variant without a deletion: a `fork` fails on a wrong `--txid` and is repeated with a valid one.
`--control` leaves out the store fault.
"""

import json
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.backup import COPY_BUCKET, run_copy, start_server_on_bucket

CASES = [
    Case(bug=28),
    Case(bug=28, flags="--fork"),
]

RESOURCES = Resources(seconds=50)


def run_late_delete_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    # With this retention, a server sweeps every 5 to 15 s.
    server = cluster.start_server("s1", "--retention", "40s")
    cluster.call_admin("PUT", "tenants/other")
    cluster.execute_sql("other", "CREATE TABLE t(id)", "INSERT INTO t VALUES (1)")
    faults = [] if is_control else [{"kind": "apply_late", "method": "DELETE", "delay_ms": 3000, "count": 1}]
    if "--fork" in sys.argv:
        cluster.set_store_faults(*[fault | {"client": "cli"} for fault in faults])
        assert cluster.run_cli("fork", "other", "acme", "--txid", 99, *cluster.store_flags, check=False).returncode
        cluster.run_cli("fork", "other", "acme", *cluster.store_flags)
    else:
        cluster.call_admin("PUT", "tenants/acme")
        cluster.execute_sql("acme", "CREATE TABLE t(id)", "INSERT INTO t VALUES (1)")
        cluster.set_store_faults(*faults)
        cluster.call_admin("DELETE", "tenants/acme")
        time.sleep(1)
        cluster.call_admin("POST", "tenants/acme/undelete")
    cluster.execute_sql("acme", "INSERT INTO t VALUES (2)")
    time.sleep(35)

    verification = json.loads(cluster.run_cli("verify", "--all", "--json", *cluster.store_flags).stdout)
    result, report = run_copy(cluster)
    assert cluster.execute_sql("acme", "SELECT id FROM t") == [(1,), (2,)]
    server.stop_process()
    recovered_server = start_server_on_bucket(cluster, "r1", COPY_BUCKET)
    try:
        rows = cluster.execute_sql("acme", "SELECT id FROM t", via=recovered_server)
    except RequestError as error:
        rows = error.code
    if rows != [(1,), (2,)] or verification["verified_count"] != 2:
        raise BugFound(
            f"expected 2 verified tenants and 2 rows in the recovered cluster; got verified_count="
            f"{verification['verified_count']}, copy exit status {result.returncode} with {report}, and {rows}"
        )
    return "both tenants were verified and copied"


run_case(run_late_delete_case)
