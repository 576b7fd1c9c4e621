"""The collection of closed tenants deletes an open tenant's running snapshot, which then enters the manifest.

Trigger: s1, which ranks first for the tenant, reaches the store but no peer. It has no route, and so takes the
tenant for closed. The owner uploads a snapshot of three segments, of which the store stalls one. Meanwhile the owner
loses its witness and begins a new epoch. Then the collection timer of s1 (30 to 90 minutes) fires, and has a
reference to release: here the pin of a purged fork. libfaketime advances the clocks of s1 in place of that wait.

Expected (docs/guarantees.md): every acknowledged row survives the loss of all servers and disks.

`--control` keeps the witness, so the epoch does not change. Needs libfaketime (Debian package `libfaketime`).
"""

import glob
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.backup import SOURCE_BUCKET
from support.store import list_keys

CASES = [Case(bug=4)]

RESOURCES = Resources(seconds=50)

ROW_COUNT = 40
MAX_COLLECTION_DELAY_SECONDS = 5400


def run_collection_case(cluster: Cluster, is_control: bool) -> str:
    def list_layer_keys() -> set[str]:
        return set(list_keys(SOURCE_BUCKET, "/acme/layers/"))

    offset_path = cluster.directory / "clock_offset"
    offset_path.write_text("+0\n")
    clock_environment = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
    }
    cluster.start_store("--no-fsync")
    collector = cluster.start_server("s1", environment=clock_environment)
    router, *_ = [cluster.start_server(f"s{number}") for number in range(2, 6)]
    time.sleep(2)
    cluster.isolate_servers(collector)
    time.sleep(3)

    cluster.call_admin("PUT", "tenants/acme", via=router)
    cluster.execute_sql("acme", "CREATE TABLE t(value)", via=router)
    for _ in range(ROW_COUNT):
        cluster.execute_sql("acme", "INSERT INTO t VALUES (randomblob(1000000))", via=router)
    cluster.call_admin("POST", "tenants/acme/snapshot", via=router)
    cluster.run_cli("fork", "acme", "scratch", *cluster.store_flags)
    cluster.call_admin("DELETE", "tenants/scratch", via=router)
    cluster.call_admin("POST", "tenants/scratch/purge", via=router)
    cluster.execute_sql("acme", "INSERT INTO t VALUES ('last')", via=router)
    cluster.call_admin("POST", "tenants/acme/compact", via=router)
    status = wait_until(
        lambda: (status := cluster.call_admin("GET", "tenants/acme", via=router))["witness"] and status, "the witness"
    )
    owner, witness = cluster.servers[status["owner"]], cluster.servers[status["witness"]]

    earlier_keys = list_layer_keys()
    cluster.set_store_faults({"kind": "stall", "method": "PUT", "client": owner.node_id, "key_contains": ".2"})
    snapshot = ThreadPoolExecutor().submit(cluster.call_admin, "POST", "tenants/acme/snapshot", None, owner)
    wait_until(lambda: len(list_layer_keys() - earlier_keys) == 2, "two segments of the snapshot")
    snapshot_keys = list_layer_keys() - earlier_keys
    if not is_control:
        witness.stop_process()
        wait_until(lambda: cluster.call_admin("GET", "tenants/acme", via=owner)["epoch"] > status["epoch"], "an epoch")
    time.sleep(4)
    offset_path.write_text(f"+{MAX_COLLECTION_DELAY_SECONDS}\n")
    time.sleep(4)
    cluster.set_store_faults()
    snapshot.result()
    time.sleep(8)

    missing_keys = sorted(snapshot_keys - list_layer_keys())
    verification = cluster.run_cli("verify", "acme", *cluster.store_flags, check=False)
    for server in cluster.servers.values():
        if server.is_running():
            server.stop_process(wipe_disk=True)
    try:
        rows = cluster.execute_sql("acme", "SELECT count(*) FROM t", via=cluster.start_server("s6"))
    except RequestError as error:
        rows = error
    if missing_keys or rows != [(ROW_COUNT + 1,)]:
        raise BugFound(
            f"expected {ROW_COUNT + 1} rows on a new server; got {rows}; the snapshot succeeded, and lacks "
            f"{missing_keys}; verify: {verification.stderr.strip()}"
        )
    return "the snapshot is whole, and a new server has every row"


run_case(run_collection_case)
