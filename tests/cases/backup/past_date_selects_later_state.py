"""`restore --timestamp` includes a later commit of a server that has seen only a past `Date`.

The store's `Date` is an hour behind while the server restarts and deletes a row. The stored clock lead delays expiry,
but does not correct the commit's date. Expected (docs/undo.md): a time before the commit selects the state with the
row, or is refused. `--control` leaves `Date` correct.
"""

import datetime
import time

from harness import BugFound, Case, Cluster, run_case
from support.backup import count_restored_rows
from support.cluster import SMALL_SERVER_FLAGS
from support.store_date import shift_date

CASES = [Case(bug=455, expected_failure="expected 1 row at .*, got 0")]
# Exceeds the resolution of `Date`.
MARGIN_SECONDS = 3


def check_state(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1", *SMALL_SERVER_FLAGS)
    for tenant in ("app", "other"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    cluster.execute_sql("app", "CREATE TABLE t AS SELECT 'paid' AS value")
    time.sleep(MARGIN_SECONDS)
    timestamp = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(MARGIN_SECONDS)
    shift_date(cluster, 0 if is_control else -3600)
    server.stop_process()
    cluster.start_server("s1", *SMALL_SERVER_FLAGS)
    cluster.execute_sql("app", "DELETE FROM t")
    shift_date(cluster, 0)
    if (result := count_restored_rows(cluster, "app", "--timestamp", timestamp)) == 0:
        raise BugFound(f"expected 1 row at {timestamp}, got {result}")
    return f"the restore gave {result}"


run_case(check_state)
