"""The tenant of a killed `import --follow` is reported absent, and appears after `cutover --undo`.

Trigger: the store stalls the follower's activation, and the follower gets SIGKILL. The operator asks whether the
tenant exists, and undoes the cutover. The store recovers. With `--unchecked`, the operator does not ask.

Expected (M10, M11): source and tenant never both accept writes. `--control` kills it one request earlier.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.migration import open_database, run_cutover, start_import, start_litestream
from support.processes import read_log
from support.sql import try_sql

CASES = [
    Case(bug=23),
    Case(bug=23, flags="--unchecked"),
]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    path, replica = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    start_litestream(cluster, {path: {"path": str(replica)}})
    time.sleep(3)
    follower = start_import(cluster, "import1", "acme", replica, "--follow")
    wait_until(lambda: "Following acme" in read_log(cluster, "import1"), "the first import")

    # The activation is the first write of the manifest after that of the boot pack.
    stall = {"kind": "stall", "client": "import1", "method": "PUT"}
    cluster.set_store_faults(stall | {"key_contains": "/boot"})
    run_cutover(cluster, path)
    time.sleep(5)
    if not is_control:
        cluster.set_store_faults(stall | {"key_contains": "/manifest"})
        time.sleep(2)
    assert follower.poll() is None
    follower.kill()
    follower.wait()

    code = None if "--unchecked" in sys.argv else try_sql(cluster, "acme", "SELECT 1").code
    cluster.run_cli("cutover", "--undo", *cluster.store_flags, path)
    open_database(path).execute("INSERT INTO orders VALUES (2)")
    cluster.set_store_faults()
    time.sleep(3)
    if not isinstance(try_sql(cluster, "acme", "INSERT INTO orders VALUES (3)"), RequestError):
        raise BugFound(f"source and tenant both accept writes; before the undo, the tenant's error was {code}")
    return f"the tenant did not appear; before the undo, its error was {code}"


run_case(run_scenario)
