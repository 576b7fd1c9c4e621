"""`import --follow` accepts an undone cutover, if the source's clock is ahead and its replica is late.

Trigger: `cutover` and Litestream run 10 minutes ahead. The replica stops receiving files before a cutover, which is
undone. A second follower starts, and then receives the cutover ahead of the undo. With `--step`, the clock is right until
the replica's last file, so that no file shows the offset.
With `--force`, the undo is that of `0059abb1`, has no store, and leaves no record.

libfaketime does not reach Litestream, a Go program. So it sets back the replica's store and the follower instead,
except with `--step`. The script copies Litestream's files to the store, which lets it delay them.

Expected (M10, M11): no tenant while the source accepts writes. `--control` leaves the clocks alone.
"""

import glob
import os
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from harness import BINARY, STORE_URL, BugFound, Case, Cluster, run_case, send_request, wait_until
from support.migration import open_database, read_cutover_token, start_litestream
from support.processes import read_log

CASES = [
    Case(bug=22),
    Case(bug=22, flags="--step"),
    Case(bug=22, flags="--force"),
    Case(bug=22, flags="--force --step"),
]


def build_clock_environment(offset_seconds: int) -> dict[str, str]:
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    return {"LD_PRELOAD": library, "FAKETIME": f"{offset_seconds:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def upload_files(paths: set[Path]) -> None:
    for path in sorted(paths):
        url = f"{STORE_URL}/replicas/acme/0000/{path.name}"
        urllib.request.urlopen(urllib.request.Request(url, path.read_bytes(), method="PUT")).close()


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    def list_synced_files() -> set[Path]:
        time.sleep(3)
        return set(cluster.directory.glob("replica/ltx/0/*.ltx"))

    offset_seconds, is_step = 0 if is_control else 600, "--step" in sys.argv
    target_clock = build_clock_environment(0 if is_step else -offset_seconds)
    source_clock = build_clock_environment(offset_seconds) if is_step else {}
    store_flags = ["--listen", STORE_URL.removeprefix("http://"), "--dir", cluster.directory / "store"]
    cluster.start_process("store", [BINARY, "store", *store_flags], target_clock)
    wait_until(lambda: send_request("GET", f"{STORE_URL}/_stats"), "the store")
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    start_litestream(cluster, {path: {"path": str(cluster.directory / "replica")}})
    wait_until(lambda: any(cluster.directory.glob("replica/ltx/0/*.ltx")), "the first file")
    early_files = set(cluster.directory.glob("replica/ltx/0/*.ltx"))
    upload_files(early_files)
    command = [BINARY, "import", *cluster.store_flags, "acme", "s3://replicas/acme", "--follow"]
    first_follower = cluster.start_process("first_follower", command, target_clock)
    wait_until(lambda: "Following acme" in read_log(cluster, "first_follower"), "the first follower")
    first_follower.kill()

    assert (
        cluster.start_process(
            "cutover", [BINARY, "cutover", "--token", read_cutover_token(cluster), path], source_clock
        ).wait(60)
        == 0
    )
    late_files = list_synced_files() - early_files
    if "--force" in sys.argv:
        undo_command = [os.environ["PAGEFILL_PREVIOUS_BINARY"], "cutover", "--undo", "--force", path]
        assert cluster.start_process("undo", undo_command).wait(60) == 0
    else:
        cluster.run_cli("cutover", "--undo", *cluster.store_flags, path)
    open_database(path).execute("INSERT INTO orders VALUES (2)")

    follower = cluster.start_process("follower", command, target_clock)
    wait_until(lambda: "Following acme" in read_log(cluster, "follower"), "the follower")
    upload_files(late_files)
    try:
        status = follower.wait(8)
    except subprocess.TimeoutExpired:
        assert "ignoring a cutover" in read_log(cluster, "follower")
        return "the follower ignored the undone cutover"
    assert status == 0, read_log(cluster, "follower")
    raise BugFound("the follower created the tenant from an undone cutover, without the source's later row")


run_case(run_scenario)
