"""In a healthy cluster, a tenant that was deleted and created again is listed as `unconfirmed`.

Expected (docs/http-api.md): `closed`, like its own status, and a list without delay.
`--single` uses one server. `--undelete` and `--import` replace the creation, and `--purge` precedes it.
`--restore` restores in place before the deletion. `--long` lists for 70 s.
With `--mixed` the owner is a server of 2c31e40 (`PAGEFILL_PREVIOUS_BINARY`).
`--control` omits the SQL request before the deletion and the deletion.
"""

import os
import sqlite3
import sys
import time
from contextlib import closing

from harness import BugFound, Case, run_case

CASES = [
    Case(bug=165),
    Case(bug=165, flags="--single --undelete"),
    Case(bug=165, flags="--restore --purge --import"),
    Case(bug=165, flags="--mixed"),
]

FLAGS = ("--worker-threads", "2", "--wal-size", "8MiB")


def recreate_tenant(cluster):
    if "--restore" in sys.argv:
        txid = cluster.call_admin("GET", "tenants/app")["txid"]
        cluster.execute_sql("app", "INSERT INTO t VALUES (1)")
        cluster.call_admin("POST", "tenants/app/restore", {"txid": txid})
        for server in cluster.servers.values():
            if cluster.call_admin("GET", "tenants", via=server)[0]["state"] == "unconfirmed":
                raise BugFound(f"{server.node_id} lists the tenant as unconfirmed after a restore in place")
    cluster.call_admin("DELETE", "tenants/app")
    if "--purge" in sys.argv:
        cluster.call_admin("POST", "tenants/app/purge")
    if "--import" in sys.argv:
        source_path = cluster.directory / "source.db"
        with closing(sqlite3.connect(source_path)) as connection:
            connection.execute("CREATE TABLE t (value)")
        cluster.run_cli("import", "app", source_path, *cluster.store_flags)
    else:
        cluster.call_admin(*(("POST", "tenants/app/undelete") if "--undelete" in sys.argv else ("PUT", "tenants/app")))


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    if "--mixed" in sys.argv:
        cluster.start_server("old", *FLAGS, binary=os.environ["PAGEFILL_PREVIOUS_BINARY"])
    else:
        cluster.start_servers(1 if "--single" in sys.argv else 3, *FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    if not is_control:
        cluster.execute_sql("app", "CREATE TABLE t (value)")
    if "--mixed" in sys.argv:
        cluster.start_servers(2, *FLAGS)
    if not is_control:
        time.sleep(2)
        recreate_tenant(cluster)
    for delay in (1, 25, 25) if "--long" in sys.argv else (3,):
        time.sleep(delay)
        results = []
        for server in cluster.servers.values():
            start = time.monotonic()
            [tenant] = cluster.call_admin("GET", "tenants", via=server)
            results.append((server.node_id, tenant["state"], tenant["owner"], round(time.monotonic() - start, 1)))
        print(results, flush=True)
    state = cluster.call_admin("GET", "tenants/app")["state"]
    if any(result[1] != state for result in results):
        raise BugFound(f"expected {state}, as in the tenant's status; got (server, state, owner, seconds) {results}")
    return str(results)


run_case(run_scenario)
