"""The states in the log tail of a tenant that no server has open never expire.

Trigger: the only server dies within 2 minutes of a DELETE, and restarts with an empty disk. No client returns.
libfaketime advances the clocks of the store and the server by 9 hours. The retention is 1 hour.

Expected (U17, U24): the state before the DELETE is gone. `--control` reads the tenant after the restart.
"""

import glob
import time

from harness import BINARY, STORE_URL, BugFound, Case, Cluster, Resources, run_case, send_request, wait_until

CASES = [Case(bug=150)]

RESOURCES = Resources(seconds=60)

MAX_COLLECTION_DELAY_SECONDS = 5400


def check_expiry(cluster: Cluster, is_control: bool) -> str:
    offset_path = cluster.directory / "clock_offset"
    offset_path.write_text("+0\n")
    clock_environment = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
    }
    store_flags = ["--listen", STORE_URL.removeprefix("http://"), "--dir", cluster.directory / "store"]
    cluster.start_process("store", [BINARY, "store", *store_flags], clock_environment)
    wait_until(lambda: send_request("GET", f"{STORE_URL}/_stats"), "the store")
    server = cluster.start_server("s1", "--retention", "1h")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t AS SELECT 1 AS value")
    txid = cluster.call_admin("GET", "tenants/acme")["txid"]
    cluster.execute_sql("acme", "DELETE FROM t")
    server.stop_process(wipe_disk=True)
    server = cluster.start_server("s1", "--retention", "1h", environment=clock_environment)
    if is_control:
        cluster.execute_sql("acme", "SELECT * FROM t")
    for step in range(1, 7):
        time.sleep(8)
        offset_path.write_text(f"+{step * MAX_COLLECTION_DELAY_SECONDS}\n")
    time.sleep(8)
    assert server.is_running()
    arguments = ["acme", cluster.directory / "restored.db", "--txid", txid, *cluster.store_flags]
    result = cluster.run_cli("restore", *arguments, check=False)
    if result.returncode == 0:
        raise BugFound(f"txid {txid} is still restorable 8 hours after its retention ended")
    assert "no restore point" in result.stderr, result.stderr
    return f"txid {txid} has expired"


run_case(check_expiry)
