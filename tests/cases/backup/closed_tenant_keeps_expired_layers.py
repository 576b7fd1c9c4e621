"""The layers that a tenant's last owner has replaced are never deleted once the tenant has closed as idle.

Trigger: a tenant is used for less than the owner's collection interval (30 to 90 minutes at the default retention),
and then closes. Here its rows are deleted, and VACUUM and a snapshot leave no copy in a current layer. libfaketime
advances the clocks of the store and the server by 9 hours. The retention is 1 hour.
`--control` keeps the tenant open.
"""

import glob
import json
import time

from harness import BINARY, STORE_URL, BugFound, Case, Cluster, Resources, run_case, send_request, wait_until
from support.cluster import SMALL_SERVER_FLAGS
from support.store import list_keys, send_object_request

CASES = [Case(bug=361, expected_failure=".")]
RESOURCES = Resources(seconds=90)

MAX_COLLECTION_DELAY_SECONDS = 5400
WRITE_COUNT = 150
# Random bytes do not compress, so a layer holds them verbatim.
ROW_BYTES = 3000


def check_expiry(cluster: Cluster, is_control: bool) -> str:
    offset_path = cluster.directory / "clock_offset"
    offset_path.write_text("+0\n")
    clock_environment = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
    }
    store_flags = ["--listen", STORE_URL.removeprefix("http://"), "--dir", cluster.directory / "store", "--no-fsync"]
    cluster.start_process("store", [BINARY, "store", *store_flags], clock_environment)
    wait_until(lambda: send_request("GET", f"{STORE_URL}/_stats"), "the store")
    idle_timeout = "1000h" if is_control else "5s"
    flags = [*SMALL_SERVER_FLAGS, "--retention", "1h", "--tenant-idle-timeout", idle_timeout]
    server = cluster.start_server("s1", *flags, environment=clock_environment)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t (value)")
    for _ in range(WRITE_COUNT):
        cluster.execute_sql("acme", f"INSERT INTO t VALUES (randomblob({ROW_BYTES}))")
    rows = cluster.execute_sql("acme", "SELECT hex(substr(value, 1000, 16)) FROM t")
    samples = [bytes.fromhex(row[0]) for row in rows]
    cluster.execute_sql("acme", "DELETE FROM t", "VACUUM")
    cluster.call_admin("POST", "tenants/acme/snapshot")
    if not is_control:
        wait_until(lambda: cluster.call_admin("GET", "tenants/acme")["state"] == "closed", "the closure")
    for step in range(1, 7):
        time.sleep(8)
        offset_path.write_text(f"+{step * MAX_COLLECTION_DELAY_SECONDS}\n")
    time.sleep(8)
    assert server.is_running()
    oldest_txid = cluster.call_admin("GET", "tenants/acme/restore-points")["oldest"]["txid"]
    assert oldest_txid > WRITE_COUNT + 2, f"txid {oldest_txid} has not expired"
    report = json.loads(cluster.run_cli("verify", "acme", "--json", *cluster.store_flags).stdout)
    objects = [send_object_request("GET", "pagefill", key) for key in list_keys("pagefill", "/acme/layers/")]
    row_count = sum(any(sample in contents for contents in objects) for sample in samples)
    summary = (
        f"the tenant uses {report['layer_count']} layers of {report['stored_bytes']} bytes, and the bucket has "
        f"{len(objects)} of {sum(map(len, objects))} bytes"
    )
    if row_count > 0:
        raise BugFound(f"{row_count} of {WRITE_COUNT} deleted rows are stored 8 hours after their expiry: {summary}")
    return summary


run_case(check_expiry)
