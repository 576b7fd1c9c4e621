"""`import --follow` creates a tenant from an undone cutover, if a short 403 hits its estimate of the source's clock.

The source's clock is steadily 10 minutes ahead, its first file is uploaded at once, and later uploads lag. A cutover is
undone with `--force`. A follower starts, and the store refuses its read of the first file's header.
Expected (README, "Known issues"): a steady offset revives no cutover that precedes the import's start by more than the
replica's shortest upload delay. `--control` omits the 403.
As in source_clock_ahead_revives_undone_cutover.py, the store and the follower are set back, and the script uploads.
"""

import glob
import subprocess
import time
import urllib.request
from pathlib import Path

from harness import BINARY, STORE_URL, BugFound, Case, Cluster, run_case, send_request, wait_until
from support.migration import open_database, start_litestream
from support.processes import read_log

CASES = [Case(bug=204)]


def upload_files(paths: set[Path]) -> None:
    for path in sorted(paths):
        url = f"{STORE_URL}/replicas/origin/0000/{path.name}"
        urllib.request.urlopen(urllib.request.Request(url, path.read_bytes(), method="PUT")).close()


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    def list_files(delay_seconds: float = 0) -> set[Path]:
        time.sleep(delay_seconds)
        return set(cluster.directory.glob("replica/ltx/0/*.ltx"))

    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    clock = {"LD_PRELOAD": library, "FAKETIME": "-600", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    store_flags = ["--listen", STORE_URL.removeprefix("http://"), "--dir", cluster.directory / "store"]
    cluster.start_process("store", [BINARY, "store", *store_flags], clock)
    wait_until(lambda: send_request("GET", f"{STORE_URL}/_stats"), "the store")
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    start_litestream(cluster, {path: {"path": str(cluster.directory / "replica")}})
    first_files = wait_until(list_files, "the first file")
    upload_files(first_files)
    source.execute("INSERT INTO orders VALUES (2)")
    late_files = list_files(3) - first_files
    cluster.run_cli("cutover", path)
    cutover_files = list_files(3) - first_files - late_files
    cluster.run_cli("cutover", "--undo", "--force", path)
    open_database(path).execute("INSERT INTO orders VALUES (3)")
    time.sleep(5)
    upload_files(late_files)

    # The slow listings only place the 403 after the follower's download, and before its estimate.
    slow_listing = {"kind": "slow", "delay_ms": 2000, "client": "follower", "method": "LIST", "key_contains": "origin/"}
    cluster.set_store_faults(slow_listing)
    command = [BINARY, "import", *cluster.store_flags, "acme", "s3://replicas/origin", "--follow"]
    follower = cluster.start_process("follower", command, clock)
    wait_until(lambda: send_request("GET", f"{STORE_URL}/_stats")[1]["fault_count"] >= 2, "the second listing")
    denials = [{"kind": "access_denied", "method": "GET", "key_contains": file.name} for file in first_files]
    cluster.set_store_faults(*([] if is_control else denials))
    wait_until(lambda: follower.poll() is not None or "Following acme" in read_log(cluster, "follower"), "the follower")
    cluster.set_store_faults()
    upload_files(cutover_files)
    try:
        status = follower.wait(8)
    except subprocess.TimeoutExpired:
        assert "ignoring a cutover" in read_log(cluster, "follower")
        return "the follower ignored the undone cutover"
    if status != 0:
        assert "cannot read the source's clock" in read_log(cluster, "follower"), read_log(cluster, "follower")
        return f"the follower failed: {read_log(cluster, 'follower')}"
    cluster.start_servers(1)
    rows = cluster.execute_sql("acme", "SELECT id FROM orders")
    raise BugFound(f"expected no tenant; got {rows}, without the source's row 3: {read_log(cluster, 'follower')}")


run_case(run_scenario)
