"""`import --follow` ignores every valid cutover, if a clock was wrong when one earlier file of the replica was stored.

Trigger: the replica's store runs 1 hour behind while Litestream uploads its first files. This gives the same difference
between header and modification time as a source that ran 1 hour ahead. All clocks are correct before the follower starts.
Expected (M8, M14): a cutover after `Following` creates the tenant. `--control` leaves the clock alone.
The open remainder is that `Following` comes as late as the error was large. With `--short`, the error is 30 s.
With `--last`, the replica's last file has the error too, and the follower still ignores the cutover.
"""

import subprocess
import sys
import time

from harness import BINARY, BugFound, Case, Cluster, Resources, run_case, wait_until
from support.migration import describe_bucket_replica, open_database, start_import, start_litestream, sync_litestream
from support.processes import read_log

CASES = [
    Case(bug=204, expected_failure=r"the follower delays `Following` by over 60 s; the source accepts writes"),
    Case(bug=204, flags="--short"),
    Case(bug=204, flags="--last", expected_failure=r"the follower ignored that cutover$"),
]

RESOURCES = Resources(seconds=70)


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    if not is_control:
        cluster.set_store_faults({"kind": "shift_date", "offset_s": -30 if "--short" in sys.argv else -3600})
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
    for name in ("follower", "restarted_follower"):
        follower = start_import(cluster, name, "acme", "s3://replicas/acme", "--follow")
        try:
            wait_until(lambda: "Following acme" in read_log(cluster, name), name)
        except TimeoutError:
            assert follower.poll() is None and "delaying `Following`" in read_log(cluster, name)
            source.execute("INSERT INTO orders VALUES (5)")
            raise BugFound("the follower delays `Following` by over 60 s; the source accepts writes") from None
        for _ in range(2):
            assert cluster.start_process("cutover", [BINARY, "cutover", path]).wait(60) == 0
            wait_until(lambda: follower.poll() is not None or "ignoring" in read_log(cluster, name), "the cutover")
            try:
                assert follower.wait(5) == 0, read_log(cluster, name)
                return "the follower created the tenant"
            except subprocess.TimeoutExpired:
                assert "ignoring a cutover that precedes" in read_log(cluster, name), read_log(cluster, name)
                if "--last" in sys.argv:
                    raise BugFound("expected a tenant after `cutover`; the follower ignored that cutover") from None
        follower.kill()
    raise BugFound(
        "expected a tenant after `cutover`; two followers ignored two cutovers each, with the source read-only"
    )


run_case(run_scenario)
