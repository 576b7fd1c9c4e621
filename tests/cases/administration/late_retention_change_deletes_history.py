"""A retention change that failed lands after the operator has set the old value again, and history is deleted.

Trigger: the store closes the connections of writes to `cluster/settings`, and executes them 30 s later.
`settings --retention 1s` fails. The operator sets the old value, 30d, again, which succeeds and writes nothing.
The delayed compare-and-swap therefore still matches.

Expected (docs/undo.md, Retention): the retention is that of the last successful command, and every state stays
restorable. `--control` sets 31d instead, which replaces the object.
"""

import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.backup import count_restored_rows
from support.cluster import SERVER_FLAGS
from support.sql import insert_rows

CASES = [Case(bug=9)]

RESOURCES = Resources(seconds=70)

DELAY_SECONDS = 30


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    [server] = cluster.start_servers(1, *SERVER_FLAGS)
    cluster.run_cli("settings", "--retention", "30d", "--url", server.url)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(v)")
    insert_rows(cluster, "app", 1, server)
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    insert_rows(cluster, "app", 30, server)
    cluster.call_admin("POST", "tenants/app/snapshot")

    cluster.set_store_faults(
        {"kind": "apply_late", "delay_ms": DELAY_SECONDS * 1000, "method": "PUT", "key_contains": "cluster/settings"}
    )
    started_at = time.monotonic()
    failure = cluster.run_cli("settings", "--retention", "1s", "--url", server.url, check=False)
    assert failure.returncode != 0 and time.monotonic() - started_at < DELAY_SECONDS - 3, failure
    print(f"{time.monotonic() - started_at:.0f} s: {failure.stderr.strip()}")
    cluster.set_store_faults()
    cluster.run_cli("settings", "--retention", "31d" if is_control else "30d", "--url", server.url)
    expected = cluster.call_admin("GET", "settings")["retention"]
    time.sleep(started_at + DELAY_SECONDS + 3 - time.monotonic())
    actual = cluster.call_admin("GET", "settings")["retention"]
    for _ in range(3):
        insert_rows(cluster, "app", 1, server)
        cluster.call_admin("POST", "tenants/app/snapshot")
        cluster.call_admin("POST", "tenants/app/gc")
        time.sleep(2)
    restored = count_restored_rows(cluster, "app", "--txid", str(txid))
    if (actual, restored) != (expected, 1):
        raise BugFound(f"expected retention {expected} and 1 row at txid {txid}; got {actual} and: {restored}")
    return f"retention {actual}, and txid {txid} is restorable"


run_case(run_scenario)
