"""Bug 277 on the programs: a late PUT of a record that the source has lost reaches the copy.

`--after` applies the PUT after the next round. `--control` has no late PUT.
"""

import sys
import time

from harness import BugFound, Case, Resources, run_case
from support.backup import query_backup, run_copy, start_copy
from support.store import list_keys, send_object_request

CASES = [
    Case(bug=277),
    Case(bug=277, flags="--after"),
]

RESOURCES = Resources(seconds=60)

FLAGS = ("--worker-threads", "2", "--wal-size", "8MiB")
DELAY_S = 40


def run_scenario(cluster, is_control):
    def write_history(label):
        server = cluster.start_server("s1", *FLAGS)
        for index in range(5):
            cluster.execute_sql("app", f"INSERT INTO items VALUES ('{label}{index}')")
        return server, cluster.call_admin("POST", "tenants/app/compact")["txid"]

    cluster.start_store("--no-fsync", "--first-byte-ms", "1-2")
    server = cluster.start_server("s1", *FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE items (body)")
    server.stop_process(15, wipe_disk=True)
    assert run_copy(cluster)[0].returncode == 0
    objects = {key: send_object_request("GET", "pagefill", key) for key in list_keys("pagefill")}
    server, _ = write_history("lost")
    fault = {"kind": "down"} if is_control else {"kind": "apply_late", "delay_ms": DELAY_S * 1000}
    cluster.set_store_faults(fault | {"client": "first", "method": "PUT", "key_contains": "/log/"})
    process, started_at = start_copy(cluster, "first"), time.monotonic()
    time.sleep(2)
    process.kill()
    server.stop_process(wipe_disk=True)
    for key in set(list_keys("pagefill")) - set(objects):
        send_object_request("DELETE", "pagefill", key)
    for key, body in objects.items():
        send_object_request("PUT", "pagefill", key, body)
    _, last_txid = write_history("kept")
    if "--after" in sys.argv:
        assert run_copy(cluster)[0].returncode == 0
    time.sleep(started_at + DELAY_S + 4 - time.monotonic())
    result, _ = run_copy(cluster)
    assert result.returncode == 0, result
    for txid in range(last_txid - 4, last_txid + 1):
        expected, actual = (
            query_backup(cluster, bucket, "app", "SELECT * FROM items", "--txid", txid)
            for bucket in ("pagefill", "recovery")
        )
        if actual != expected:
            raise BugFound(f"txid {txid}: expected {expected}, actual {actual}")


run_case(run_scenario)
