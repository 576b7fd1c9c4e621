"""After a rehearsal that follows docs/migration.md to the letter, the next `import --follow` succeeds with stale data.

Trigger, with no fault: steps 1 to 4 (the last stops Litestream), then the way back (delete the tenant,
`cutover --undo`). The application commits again. The operator begins the real migration with step 1, before restarting
Litestream. The replica still ends in the first cutover.

Expected (M10, M14): the import waits for a new `pagefill cutover`. `--control` restarts Litestream first.
"""

import signal
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.migration import (
    describe_bucket_replica,
    open_database,
    run_cutover,
    start_import,
    start_litestream,
    sync_litestream,
)
from support.processes import read_log
from support.sql import try_sql

CASES = [Case(bug=22)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id INTEGER PRIMARY KEY); INSERT INTO orders VALUES (1)")

    def replicate_source():
        process = start_litestream(cluster, {path: describe_bucket_replica("acme")})
        time.sleep(3)
        sync_litestream(cluster, path)
        return process

    def follow_replica(name: str):
        process = start_import(cluster, name, "acme", "s3://replicas/acme", "--follow")
        wait_until(lambda: "Following acme" in read_log(cluster, name), name)
        return process

    litestream, rehearsal = replicate_source(), follow_replica("import1")
    run_cutover(cluster, path)
    assert rehearsal.wait(30) == 0
    litestream.send_signal(signal.SIGTERM)
    litestream.wait(30)
    cluster.call_admin("DELETE", "tenants/acme")
    cluster.run_cli("cutover", "--undo", *cluster.store_flags, path)
    source.executemany("INSERT INTO orders VALUES (?)", [(row_id,) for row_id in range(2, 101)])
    if is_control:
        replicate_source()
    migration = follow_replica("import2")
    time.sleep(5)
    if migration.poll() == 0:
        rows = try_sql(cluster, "acme", "SELECT count(*) FROM orders")
        source.execute("INSERT INTO orders VALUES (101)")
        raise BugFound(
            f"expected the import to wait; it exited with 0, the tenant has {rows} of 100 rows, and the source accepts writes"
        )
    return "the import waits for a cutover"


run_case(run_scenario)
