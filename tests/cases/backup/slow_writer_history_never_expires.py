"""A tenant that commits rarely, but at least once within each retention, keeps up to 256 commits of expired history.

Trigger: the default retention of 24 hours. A row is inserted and deleted on day 0. The tenant then commits one
small row every 12 hours for 15 days, each followed by `compact`. `shift_date` advances the store's clock, and
libfaketime the server's. `gc` runs at the end.

Expected (docs/undo.md): "Objects are deleted within about an hour after they expire". The state of day 0 is
no longer restorable, and its log record is gone.

`--control` leaves out the later commits.
"""

from harness import BugFound, Case, Cluster, run_case
from support.backup import SOURCE_BUCKET, query_backup
from support.processes import set_wall_clock_offset
from support.store import list_keys

CASES = [Case(bug=81)]

INTERVAL_SECONDS = 12 * 3600


def run_slow_writer_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    cluster.start_server("s1", environment=set_wall_clock_offset(cluster.directory, 0))
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(value)")
    cluster.execute_sql("acme", "INSERT INTO t VALUES ('deleted on day 0')")
    txid = cluster.call_admin("GET", "tenants/acme")["txid"]
    record_key = list_keys(SOURCE_BUCKET, "/acme/log/")[-1]
    cluster.execute_sql("acme", "DELETE FROM t")
    for index in range(1, 31):
        cluster.call_admin("POST", "tenants/acme/compact")
        cluster.set_store_faults({"kind": "shift_date", "offset_s": index * INTERVAL_SECONDS})
        set_wall_clock_offset(cluster.directory, index * INTERVAL_SECONDS)
        # The server follows the shift once 8 replies in a row have shown it.
        for _ in range(8):
            cluster.call_admin("GET", "settings")
        if not is_control:
            cluster.execute_sql("acme", f"INSERT INTO t VALUES ({index})")
    cluster.call_admin("POST", "tenants/acme/gc")

    listing = cluster.call_admin("GET", "tenants/acme/restore-points?limit=1")
    if list_keys(SOURCE_BUCKET, record_key):
        rows = query_backup(cluster, SOURCE_BUCKET, "acme", "SELECT value FROM t", "--txid", txid)
        raise BugFound(
            f"expected {record_key} to be deleted after 15 days; it exists, restore --txid {txid} gives {rows}, "
            f"and the restore points span {listing['oldest']['timestamp']} to {listing['restore_points'][0]['timestamp']}"
        )
    return "the expired record is deleted"


run_case(run_slow_writer_case)
