"""A restore in place or an `undelete` under a past `Date` deletes restore points that are seconds old.

The retention is the default of 24 hours. For a few seconds the store's `Date` is 25 hours behind, while the server's
clock is correct. In that time the operator restores the tenant in place, or with `--undelete` undeletes it. Once
`Date` is correct again, a collection runs. Expected (docs/undo.md): "Data expires when both the store's clock and the
server's have passed its retention", so each earlier state can be restored. `--control` leaves `Date` correct.

With `--commit`, the last state is 25 hours old, and a commit under the past `Date` replaces it. With `--restart`, the
server also starts under that `Date`, and so cannot tell it from a wrong clock of its own.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.backup import count_restored_rows
from support.cluster import SMALL_SERVER_FLAGS
from support.processes import set_wall_clock_offset
from support.store import list_log_keys
from support.store_date import shift_date

CASES = [
    Case(bug=455),
    Case(bug=455, flags="--undelete"),
    Case(bug=455, flags="--commit"),
    Case(bug=455, flags="--commit --restart"),
]
DATE_OFFSET_SECONDS = -25 * 3600
ROW_COUNT = 5


def check_history(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", *SMALL_SERVER_FLAGS)
    for tenant in ("app", "other"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    txids = []
    for _ in range(ROW_COUNT):
        cluster.execute_sql("app", "INSERT INTO t VALUES ('paid')")
        txids.append(cluster.call_admin("GET", "tenants/app")["txid"])
    is_undeletion = "--undelete" in sys.argv
    if is_undeletion:
        cluster.call_admin("DELETE", "tenants/app")
    shift_date(cluster, 0 if is_control else DATE_OFFSET_SECONDS)
    if is_undeletion:
        cluster.call_admin("POST", "tenants/app/undelete", {})
    else:
        cluster.call_admin("POST", "tenants/app/restore", {"txid": txids[0]})
    shift_date(cluster, 0)
    cluster.execute_sql("app", "CREATE TABLE later(value)")
    log_keys = set(list_log_keys("app"))
    cluster.call_admin("POST", "tenants/app/gc")
    deleted_count = len(log_keys - set(list_log_keys("app")))
    row_counts = [count_restored_rows(cluster, "app", "--txid", str(txid)) for txid in txids]
    if row_counts != list(range(1, ROW_COUNT + 1)):
        failures = [result for result in row_counts if isinstance(result, str)]
        raise BugFound(
            f"expected {ROW_COUNT} restorable states, but {deleted_count} log records were deleted, and "
            f"{len(failures)} restores failed, such as: {failures[-1:]}"
        )
    return "every state can be restored"


def check_replaced_state(cluster: Cluster, is_control: bool) -> str:
    def set_clock_offsets(offset_seconds: int) -> dict[str, str]:
        environment = set_wall_clock_offset(cluster.directory, offset_seconds)
        shift_date(cluster, offset_seconds)
        return environment

    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1", *SMALL_SERVER_FLAGS, environment=set_wall_clock_offset(cluster.directory, 0))
    for tenant in ("app", "other"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    cluster.execute_sql("app", "CREATE TABLE t AS SELECT 'paid' AS value")
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    environment = set_clock_offsets(-DATE_OFFSET_SECONDS)
    if not is_control:
        shift_date(cluster, 0)
    if "--restart" in sys.argv:
        server.stop_process()
        cluster.start_server("s1", *SMALL_SERVER_FLAGS, environment=environment)
    cluster.execute_sql("app", "DELETE FROM t")
    cluster.call_admin("POST", "tenants/app/compact")
    set_clock_offsets(-DATE_OFFSET_SECONDS)
    cluster.call_admin("POST", "tenants/app/gc")
    if (result := count_restored_rows(cluster, "app", "--txid", str(txid))) != 1:
        raise BugFound(f"expected the state that the commit replaced seconds ago, got {result}")
    return "the replaced state can be restored"


run_case(check_replaced_state if "--commit" in sys.argv else check_history)
