"""A proxy's 200 page for a shipping notice makes `restore` and `fork` report an old state as the latest.

Trigger: nginx stands in front of the store with `error_page 502 503 504 =200 /maintenance.html`, and one upstream
connection fails: that of the PUT with which the command asks a `replicated` tenant's owner to ship. The command
then finds the notice absent, which it takes for the owner's confirmation.

Expected (docs/guarantees.md): the commands return every acknowledged row, or fail. `--control` adds `etag off`.
Needs nginx.
"""

from harness import BugFound, Case, Cluster, run_case
from support.backup import count_restored_rows
from support.cluster import SERVER_FLAGS, create_replicated_tenant
from support.sql import count_rows, insert_rows
from support.store import start_maintenance_proxy

CASES = [Case(bug=12)]

NOTICE_FAULT = {"kind": "down", "method": "PUT", "client": "cli", "key_contains": "revocations/", "count": 1}


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    start_maintenance_proxy(cluster, has_etag=not is_control)
    cluster.start_servers(3, *SERVER_FLAGS)
    owner = create_replicated_tenant(cluster, "app", "CREATE TABLE t(v)")[0]
    cluster.call_admin("POST", "tenants/app/checkpoint")
    insert_rows(cluster, "app", 20, owner)
    cluster.set_store_faults(NOTICE_FAULT)
    restored_row_count = count_restored_rows(cluster, "app")
    cluster.set_store_faults(NOTICE_FAULT)
    cluster.run_cli("fork", "app", "branch", *cluster.store_flags)
    forked_row_count = count_rows(cluster, "branch")
    summary = f"restore has {restored_row_count} rows, and fork has {forked_row_count}"
    if (restored_row_count, forked_row_count) != (20, 20):
        raise BugFound(f"expected 20 acknowledged rows; {summary}")
    return summary


run_case(run_scenario)
