"""A sweep destroys a deleted tenant's large commit from across a group change, so `undelete` gives a broken tenant.

Trigger: the retention is 60 s. A tenant commits a row, and 32 s later 6 MB. That upload takes 8 s, and the
tenant's witness is killed meanwhile, so the owner begins a new epoch. The commit is acknowledged. The tenant
is then deleted, and undeleted 52 s later, while `restore-points` still lists it.

Expected (docs/undo.md): `undelete` brings the tenant back with the commit.

`--control` kills the witness after the commit.
"""

import threading
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.backup import SOURCE_BUCKET
from support.store import list_keys

CASES = [Case(bug=5)]

RESOURCES = Resources(seconds=100)

RETENTION_SECONDS = 60


def run_undelete_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--retention", f"{RETENTION_SECONDS}s")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(value)", "INSERT INTO t VALUES ('first')")
    cluster.call_admin("POST", "tenants/acme/compact")
    time.sleep(32)
    owner, _, witness = cluster.wait_for_group("acme")

    cluster.set_store_faults({"kind": "slow", "method": "PUT", "key_contains": "/layers/commit", "delay_ms": 8000})
    timer = threading.Timer(0.3, witness.stop_process)
    if not is_control:
        timer.start()
    cluster.execute_sql("acme", "INSERT INTO t VALUES (randomblob(6000000))", via=owner)
    cluster.set_store_faults()
    if is_control:
        witness.stop_process()
        time.sleep(4)
    layer_keys = list_keys(SOURCE_BUCKET, "/acme/layers/commit")

    cluster.call_admin("DELETE", "tenants/acme", via=owner)
    time.sleep(RETENTION_SECONDS - 8)
    listing = cluster.call_admin("GET", "tenants/acme/restore-points", via=owner)
    assert len(listing["deleted_tenants"]) == 1, listing
    cluster.call_admin("POST", "tenants/acme/undelete", via=owner)
    verification = cluster.run_cli("verify", "acme", *cluster.store_flags, check=False)
    try:
        rows = cluster.execute_sql("acme", "SELECT length(hex(value)) / 2 FROM t", via=owner)
    except RequestError as error:
        rows = error
    if rows != [(5,), (6000000,)]:
        raise BugFound(
            f"expected both rows after undelete; got {rows}; the commit's layer was {layer_keys}, "
            f"and is now {list_keys(SOURCE_BUCKET, '/acme/layers/commit')}; verify: {verification.stderr.strip()}"
        )
    return "the undeleted tenant has both rows"


run_case(run_undelete_case)
