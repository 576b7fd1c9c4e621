"""After `cutover --undo` with the store of a rehearsal cluster, both the source and the tenant accept writes.

While `import --follow` runs, the operator rehearses a recovery on a copy of the copy, as docs/disaster-recovery.md
advises. The cutover then creates the tenant in the original cluster. The undo names the rehearsal's store by mistake.
Expected: a refusal, as in bug 346. `--control` makes the copies before the follower starts.
"""

from harness import Case, Cluster, run_case, wait_until
from support.backup import COPY_BUCKET, run_copy, start_server_on_bucket
from support.cluster import SMALL_SERVER_FLAGS
from support.migration import check_single_writer, open_database, run_cutover, start_import, start_litestream
from support.processes import read_log
from support.store import build_store_flags

CASES = [Case(bug=472)]


def start_rehearsal(cluster: Cluster) -> None:
    assert run_copy(cluster)[0].returncode == 0
    assert run_copy(cluster, COPY_BUCKET, "rehearsal")[0].returncode == 0
    start_server_on_bucket(cluster, "r1", "rehearsal", *SMALL_SERVER_FLAGS)


def check_writers(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    server = cluster.start_server("s1", *SMALL_SERVER_FLAGS)
    path, replica_path = cluster.directory / "app.db", cluster.directory / "replica"
    source = open_database(path)
    source.execute("CREATE TABLE t (value)")
    start_litestream(cluster, {path: {"type": "file", "path": str(replica_path)}})
    wait_until(lambda: any(replica_path.glob("ltx/*/*.ltx")), "the replica")
    if is_control:
        start_rehearsal(cluster)
    follower = start_import(cluster, "follower", "app", replica_path, "--follow")
    wait_until(lambda: "Following app" in read_log(cluster, "follower"), "the follower")
    if not is_control:
        start_rehearsal(cluster)
    run_cutover(cluster, path)
    assert follower.wait(60) == 0
    undo = cluster.run_cli("cutover", "--undo", path, *build_store_flags("rehearsal"), check=False)
    return check_single_writer(cluster, server, path, undo.returncode)


run_case(check_writers)
