"""The collection of an undeleted tenant deletes a retained large commit, so its restore points fail.

Trigger: a tenant commits 6 MB, whose upload takes 8 s, and its witness is killed meanwhile, so the owner begins a
new epoch. Two small commits and a compaction follow. The tenant is deleted and undeleted at once. `gc` runs when
the state before the large commit has expired, and the large commit has not. The retention is the default of 24 h;
`shift_date` and libfaketime advance the clocks.

Expected (docs/undo.md): every state within the retention can be restored, and `undelete` keeps the restore points.

`--control` leaves out the deletion and the undeletion.
"""

import threading
import time

from harness import BugFound, Case, Cluster, run_case
from support.backup import SOURCE_BUCKET, try_query_backup
from support.processes import set_wall_clock_offset
from support.store import list_keys

CASES = [Case(bug=5)]

SECONDS_PER_HOUR = 3600


def run_undelete_case(cluster: Cluster, is_control: bool) -> str:
    def advance_store_clock(hours: int, *faults: dict) -> None:
        cluster.set_store_faults(*faults, {"kind": "shift_date", "offset_s": hours * SECONDS_PER_HOUR})
        set_wall_clock_offset(cluster.directory, hours * SECONDS_PER_HOUR)
        time.sleep(2)

    cluster.start_store("--no-fsync")
    cluster.start_servers(4, environment=set_wall_clock_offset(cluster.directory, 0))
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(value)")
    cluster.call_admin("POST", "tenants/acme/compact")
    # The new epoch's first floor becomes a restore point only if it is 2 MiB or 256 txids from the previous one.
    cluster.execute_sql("acme", "INSERT INTO t VALUES (randomblob(3000000))")
    owner, _, witness = cluster.wait_for_group("acme")

    advance_store_clock(20, {"kind": "slow", "method": "PUT", "key_contains": "/layers/commit", "delay_ms": 8000})
    threading.Timer(0.3, witness.stop_process).start()
    cluster.execute_sql("acme", "INSERT INTO t VALUES (randomblob(6000000))", via=owner)
    advance_store_clock(20)
    cluster.execute_sql("acme", "INSERT INTO t VALUES ('before the mistake')", via=owner)
    txid = cluster.call_admin("GET", "tenants/acme", via=owner)["txid"]
    cluster.execute_sql("acme", "DELETE FROM t WHERE rowid = 3", via=owner)
    cluster.call_admin("POST", "tenants/acme/compact", via=owner)
    layer_keys = list_keys(SOURCE_BUCKET, "/acme/layers/commit")
    if not is_control:
        cluster.call_admin("DELETE", "tenants/acme", via=owner)
        cluster.call_admin("POST", "tenants/acme/undelete", via=owner)
    count_sql = "SELECT count(*) FROM t"
    assert try_query_backup(cluster, SOURCE_BUCKET, "acme", count_sql, "--txid", txid) == [(3,)]

    advance_store_clock(25)
    cluster.call_admin("POST", "tenants/acme/gc", via=owner)
    points = cluster.call_admin("GET", "tenants/acme/restore-points", via=owner)["restore_points"]
    assert txid in [point["txid"] for point in points], points
    rows = try_query_backup(cluster, SOURCE_BUCKET, "acme", count_sql, "--txid", txid)
    if rows != [(3,)]:
        raise BugFound(
            f"expected 3 rows at txid {txid}, which is 5 h old and listed by restore-points; got {rows!r}; "
            f"the commit's layer was {layer_keys}, and is now {list_keys(SOURCE_BUCKET, '/acme/layers/commit')}"
        )
    return f"txid {txid} was restored"


run_case(run_undelete_case)
