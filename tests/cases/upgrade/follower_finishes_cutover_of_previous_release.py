"""A migration that `0fdca77`, here the previous release, has begun is finished or undone after an upgrade of the command line.

The previous release follows a replica and is killed, and its `cutover` then writes a marker without a token.
Expected: the new follower ignores that marker, and creates the tenant after the `cutover` in its warning. With `--undo`,
this release undoes the previous one's cutover first, and the previous release undoes one of this release.
"""

import os
import sys

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.migration import open_database, run_cutover, start_import, start_litestream
from support.processes import read_log
from support.sql import try_sql

CASES = [Case(bug=22), Case(bug=22, flags="--undo")]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    def run_previous_release(*arguments: object) -> None:
        process = cluster.start_process("previous_cli", [previous_binary, *arguments])
        assert process.wait(60) == 0, read_log(cluster, "previous_cli")

    previous_binary = os.environ["PAGEFILL_0FDCA77_BINARY"]
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    path, replica_path = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    start_litestream(cluster, {path: {"path": str(replica_path)}})
    wait_until(lambda: any(replica_path.glob("ltx/0/*.ltx")), "the first file of the replica")
    arguments = ["acme", replica_path, "--follow"]
    previous = cluster.start_process("previous", [previous_binary, "import", *cluster.store_flags, *arguments])
    wait_until(lambda: "Following acme" in read_log(cluster, "previous"), "the previous release's follower")
    previous.kill()
    follower = start_import(cluster, "follower", *arguments)
    wait_until(lambda: "Following acme" in read_log(cluster, "follower"), "the follower")
    run_previous_release("cutover", path)
    wait_until(lambda: follower.poll() is not None or "ignoring" in read_log(cluster, "follower"), "the cutover")
    if getattr(result := try_sql(cluster, "acme", "SELECT 1"), "code", None) != "TENANT_NOT_FOUND":
        raise BugFound(f"expected no tenant from a cutover without a token, got {result}")
    if "--undo" in sys.argv:
        follower.kill()
        cluster.run_cli("cutover", "--undo", *cluster.store_flags, path)
        open_database(path).execute("INSERT INTO orders VALUES (2)")
        run_cutover(cluster, path)
        run_previous_release("cutover", "--undo", *cluster.store_flags, path)
        open_database(path).execute("INSERT INTO orders VALUES (3)")
        return "each release undoes the other's cutover"
    run_cutover(cluster, path)
    assert follower.wait(60) == 0, read_log(cluster, "follower")
    assert cluster.execute_sql("acme", "SELECT id FROM orders") == [(1,)]
    return "the follower created the tenant after a cutover with its token"


run_case(run_scenario)
