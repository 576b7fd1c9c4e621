"""After `import --follow` is killed in its last upload, `copy` and the `drain` of a restarted server fail.

Trigger: the store stalls the follower's boot pack, and the follower gets SIGKILL.

Expected: an unfinished import affects no other tenant. `--control` kills the follower before the cutover.
"""

import signal
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.migration import open_database, run_cutover, start_import, start_litestream
from support.processes import read_log
from support.sql import try_sql

CASES = [Case(bug=159)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server, *_ = cluster.start_servers(2, "--wal-size", "8MiB")
    cluster.run_cli("create", "other", "--url", server.url)
    path, replica = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    start_litestream(cluster, {path: {"path": str(replica)}})
    time.sleep(3)
    follower = start_import(cluster, "follower", "acme", replica, "--follow")
    wait_until(lambda: "Following acme" in read_log(cluster, "follower"), "the follower")
    cluster.set_store_faults({"kind": "stall", "client": "follower", "method": "PUT", "key_contains": "/boot"})
    if not is_control:
        run_cutover(cluster, path)
        time.sleep(3)
    assert follower.poll() is None
    follower.kill()
    follower.wait()
    cluster.set_store_faults()

    server.stop_process(signal.SIGTERM)
    cluster.start_server(server.node_id, "--wal-size", "8MiB")
    commands = [("copy", *cluster.store_flags, "--to", "s3://copy"), ("drain", server.node_id, "--url", server.url)]
    results = {command[0]: cluster.run_cli(*command, check=False) for command in commands}
    errors = {name: result.stderr.strip() for name, result in results.items() if result.returncode != 0}
    if errors:
        raise BugFound(f"expected `copy` and `drain` to succeed, got {errors}")
    assert try_sql(cluster, "acme", "SELECT 1").code == "TENANT_NOT_FOUND"
    return "`copy` and `drain` succeed"


run_case(run_scenario)
