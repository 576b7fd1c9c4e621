"""`cutover` exits with 0, but `import --follow` waits forever if Litestream restarts before its upload.

Trigger: the replica's store is down during `pagefill cutover`, which checks only Litestream's local files. Litestream
is restarted, and the store recovers. With `--close`, the application closes the database while Litestream is down,
which deletes the WAL.

Expected (M14, bug 78): `cutover` fails, or the import ends. `--control` leaves the restart out.
"""

import subprocess
import sys
import time

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.migration import describe_bucket_replica, open_database, run_cutover, start_import, start_litestream
from support.processes import read_log

CASES = [
    Case(bug=116),
    Case(bug=116, flags="--close", expected_failure=r"expected the import to end.*ensure wal exists"),
]

RESOURCES = Resources(seconds=80)

WAIT_SECONDS = 70


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    replicas = {path: describe_bucket_replica("acme")}
    litestream = start_litestream(cluster, replicas)
    time.sleep(3)
    follower = start_import(cluster, "follower", "acme", "s3://replicas/acme", "--follow")
    wait_until(lambda: "Following" in read_log(cluster, "follower"), "the follower")
    cluster.set_store_faults({"kind": "down", "client": "litestream"})
    source.execute("INSERT INTO orders VALUES (2)")
    run_cutover(cluster, path)
    if not is_control:
        litestream.kill()
        litestream.wait()
        if "--close" in sys.argv:
            source.execute("SELECT * FROM orders").fetchall()
            source.close()
    cluster.set_store_faults()
    if not is_control:
        start_litestream(cluster, replicas)
    try:
        return f"the import exited with {follower.wait(WAIT_SECONDS)}"
    except subprocess.TimeoutExpired:
        errors = [line for line in read_log(cluster, "litestream").splitlines() if "ERROR" in line]
        raise BugFound(
            f"expected the import to end; `cutover` exited with 0, and {WAIT_SECONDS} s later the import's output is "
            f"{read_log(cluster, 'follower').strip()!r}; Litestream logs {errors[-1:]}"
        ) from None


run_case(run_scenario)
