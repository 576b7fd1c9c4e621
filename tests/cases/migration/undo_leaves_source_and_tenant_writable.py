"""After `cutover --undo`, both the source and the tenant accept writes.

By default `import --follow` has created the tenant, and the undo names the store of another cluster. With `--force`,
the store is down during a follower's cutover, the undo is forced while the follower runs, and the store then returns.

`--control` names the right store, or stops the follower first.
"""

import sys
import time

from harness import Case, Cluster, Resources, run_case, wait_until
from support.backup import start_server_on_bucket
from support.cluster import SMALL_SERVER_FLAGS
from support.migration import check_single_writer, open_database, run_cutover, start_import, start_litestream
from support.processes import read_log
from support.store import build_store_flags

CASES = [Case(bug=346), Case(bug=346, flags="--force")]
RESOURCES = Resources(seconds=70)


def check_writers(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    server = cluster.start_server("s1", *SMALL_SERVER_FLAGS)
    path, replica_path = cluster.directory / "app.db", cluster.directory / "replica"
    source = open_database(path)
    source.execute("CREATE TABLE t (value)")
    start_litestream(cluster, {path: {"type": "file", "path": str(replica_path)}})
    wait_until(lambda: any(replica_path.glob("ltx/*/*.ltx")), "the replica")
    follower = start_import(cluster, "follower", "app", replica_path, "--follow")
    wait_until(lambda: "Following app" in read_log(cluster, "follower"), "the follower")
    if "--force" in sys.argv:
        cluster.set_store_faults({"kind": "down"})
        run_cutover(cluster, path)
        time.sleep(2)
        if is_control:
            follower.kill()
        undo = cluster.run_cli("cutover", "--undo", "--force", path, check=False)
        cluster.set_store_faults()
        time.sleep(10)
    else:
        start_server_on_bucket(cluster, "other", "staging", *SMALL_SERVER_FLAGS)
        run_cutover(cluster, path)
        assert follower.wait(60) == 0
        store_flags = cluster.store_flags if is_control else build_store_flags("staging")
        undo = cluster.run_cli("cutover", "--undo", path, *store_flags, check=False)
    return check_single_writer(cluster, server, path, undo.returncode)


run_case(check_writers)
