"""One corrupt reply makes `copy` store a damaged large commit for good; the round and `verify --all` pass.

A tenant commits 6 MB and is deleted. One GET of that commit's layer has one inverted bit during `copy`.
After a second, clean round, a server starts on the copy and undeletes the tenant. Expected: its rows.
`--active` keeps the tenant, and restores the txid of that commit from the copy. `--control` sets no fault.

"""

import sys

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.backup import COPY_BUCKET, query_backup, run_copy, start_server_on_bucket
from support.store import build_store_flags

CASES = [
    Case(bug=91),
    Case(bug=91, flags="--active"),
]

QUERY = "SELECT length(hex(body)) / 2 FROM files"


def run_copy_case(cluster: Cluster, is_control: bool) -> str:
    is_active = "--active" in sys.argv
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    (server,) = cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/other")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE files (body)")
    cluster.execute_sql("acme", "INSERT INTO files VALUES (randomblob(6000000))")
    txid = cluster.call_admin("GET", "tenants/acme")["txid"]
    if is_active:
        cluster.execute_sql("acme", "DELETE FROM files")
        cluster.call_admin("POST", "tenants/acme/snapshot")
    else:
        cluster.call_admin("DELETE", "tenants/acme")
    if not is_control:
        fault = {"kind": "corrupt_body", "method": "GET", "key_contains": "/layers/commit-", "client": "cli"}
        cluster.set_store_faults(fault | {"count": 1})
    first_round, _ = run_copy(cluster)
    cluster.set_store_faults()
    second_round, _ = run_copy(cluster)
    verification = cluster.run_cli("verify", "--all", *build_store_flags(COPY_BUCKET), check=False)
    statuses = [result.returncode for result in (first_round, second_round, verification)]
    server.stop_process()
    try:
        if is_active:
            rows = query_backup(cluster, COPY_BUCKET, "acme", QUERY, "--txid", txid)
        else:
            start_server_on_bucket(cluster, "recovered", COPY_BUCKET)
            cluster.call_admin("POST", "tenants/acme/undelete")
            rows = cluster.execute_sql("acme", QUERY)
    except (RequestError, RuntimeError) as error:
        raise BugFound(f"copy, copy and verify exited with {statuses}; expected 1 row, got {error}") from error
    if rows != [(6000000,)]:
        raise BugFound(f"expected [(6000000,)], got {rows}")
    return f"{rows}"


run_case(run_copy_case)
