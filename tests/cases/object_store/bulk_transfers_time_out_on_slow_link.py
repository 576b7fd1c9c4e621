"""`pagefill import` and `pagefill copy` fail on a healthy link that is merely slow.

Trigger: an import of 300 MB over an upload link of 50 Mbit/s, or with `--copy` a copy of 600 MB from a source
bucket at 100 Mbit/s. Either takes 50 s at that rate. The commands send 16 or 32 segments of 16 MiB at once, and
each has a fixed timeout however steadily its bytes move.

Expected: the command succeeds. `--control` uses 250 Mbit/s.
"""

import sys
import time

from harness import BINARY, BugFound, Case, Resources, run_case, send_request, wait_until
from support.network import limit_store_link
from support.sql import create_database

CASES = [
    Case(bug=89),
    Case(bug=89, flags="--copy"),
]

RESOURCES = Resources(seconds=60, memory_gib=3)

DESTINATION_URL = "http://127.0.0.1:9001"


def run_test(cluster, is_control):
    cluster.start_store("--no-fsync")
    path = cluster.directory / "acme.db"
    if "--copy" in sys.argv:
        command = [BINARY, "store", "--no-fsync", "--listen", "127.0.0.1:9001", "--dir", cluster.directory / "second"]
        cluster.start_process("second", command)
        wait_until(lambda: send_request("GET", f"{DESTINATION_URL}/_stats"), "the second store")
        create_database(path, 600)
        cluster.run_cli("import", "acme", path, *cluster.store_flags)
        path.unlink()
        limit_store_link("download", 250 if is_control else 100)
        arguments = ["copy", "--to", "s3://recovery", "--to-endpoint", DESTINATION_URL]
    else:
        create_database(path, 300)
        limit_store_link("upload", 250 if is_control else 50)
        arguments = ["import", "acme", path]
    started_at = time.monotonic()
    result = cluster.run_cli(*arguments, *cluster.store_flags, check=False)
    summary = f"{arguments[0]} exited with {result.returncode} after {time.monotonic() - started_at:.0f} s"
    if result.returncode != 0:
        raise BugFound(f"{summary}, expected 0: {result.stderr.strip()[-300:]}")
    return summary


run_case(run_test)
