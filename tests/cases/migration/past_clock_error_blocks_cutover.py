"""`import --follow` ignores every valid cutover, if a clock was wrong when one earlier file of the replica was stored.

Trigger: the replica's store runs 1 hour behind while Litestream uploads its first files. This gives the same difference
between header and modification time as a source that ran 1 hour ahead. All clocks are correct before the follower starts.
Expected (M8, M14): a cutover after `Following` creates the tenant. `--control` leaves the clock alone.
With `--last`, the replica's last file has the error too.
"""

import subprocess
import sys
import time

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.migration import (
    describe_bucket_replica,
    open_database,
    run_cutover,
    start_import,
    start_litestream,
    sync_litestream,
)
from support.processes import read_log

CASES = [Case(bug=204), Case(bug=204, flags="--last")]

RESOURCES = Resources(seconds=70)


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    if not is_control:
        cluster.set_store_faults({"kind": "shift_date", "offset_s": -3600})
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (0)")
    start_litestream(cluster, {path: describe_bucket_replica("acme")})
    time.sleep(3)
    if "--last" in sys.argv:
        sync_litestream(cluster, path)
    cluster.set_store_faults()
    for order_id in [] if "--last" in sys.argv else range(1, 5):
        source.execute("INSERT INTO orders VALUES (?)", (order_id,))
        time.sleep(1)
    follower = start_import(cluster, "follower", "acme", "s3://replicas/acme", "--follow")
    try:
        wait_until(lambda: "Following acme" in read_log(cluster, "follower"), "the line `Following`")
        run_cutover(cluster, path)
        assert follower.wait(60) == 0, read_log(cluster, "follower")
    except (TimeoutError, subprocess.TimeoutExpired):
        raise BugFound(f"expected a tenant; the follower logged {read_log(cluster, 'follower')}") from None
    return "the follower created the tenant"


run_case(run_scenario)
