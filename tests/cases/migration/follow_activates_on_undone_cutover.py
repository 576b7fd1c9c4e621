"""`import --follow` creates the tenant from a cutover that `cutover --undo` has already reversed.

Trigger: a store outage begins just after the cutover has reached the replica. The operator follows
docs/migration.md: stop the import, run `pagefill cutover --undo`. The application commits again. When the
store is back, the operator starts `import --follow` for a second attempt, before Litestream's next retry.
No second `pagefill cutover` is run. Litestream runs throughout, with its default settings.

Expected (M10, M11, M14): the second import follows the replica, and the tenant does not exist while the
source accepts writes. `--control` waits for Litestream to upload the undo before the second import.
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

OUTAGE_SECONDS = 20


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id INTEGER PRIMARY KEY); INSERT INTO orders VALUES (1)")
    start_litestream(cluster, {path: describe_bucket_replica("acme")})
    time.sleep(2)
    sync_litestream(cluster, path)
    arguments = ["acme", "s3://replicas/acme", "--follow"]
    first_import = start_import(cluster, "import1", *arguments)
    wait_until(lambda: "Following acme" in read_log(cluster, "import1"), "the first import")

    import_fault = {"kind": "down", "client": "import1"}
    cluster.set_store_faults(import_fault)
    run_cutover(cluster, path)
    sync_litestream(cluster, path)
    cluster.set_store_faults(import_fault, import_fault | {"client": "litestream"})
    first_import.send_signal(signal.SIGINT)
    assert first_import.wait(30) != 0
    cluster.run_cli("cutover", "--undo", *cluster.store_flags, path)
    deadline = time.monotonic() + OUTAGE_SECONDS
    while time.monotonic() < deadline:
        source.execute("INSERT INTO orders DEFAULT VALUES")
        time.sleep(0.2)
    cluster.set_store_faults()
    if is_control:
        sync_litestream(cluster, path)

    second_import = start_import(cluster, "import2", *arguments)
    wait_until(lambda: "Following acme" in read_log(cluster, "import2"), "the second import")
    time.sleep(5)
    result = try_sql(cluster, "acme", "SELECT count(*) FROM orders")
    if second_import.poll() is None and getattr(result, "code", None) == "TENANT_NOT_FOUND":
        return "the second import follows the replica, and the tenant does not exist"
    (source_row_count,) = source.execute("SELECT count(*) FROM orders").fetchone()
    source.execute("INSERT INTO orders VALUES (1000000)")
    cluster.execute_sql("acme", "INSERT INTO orders VALUES (2000000)")
    raise BugFound(
        f"expected no tenant without a second cutover; the import exited with {second_import.poll()}, the tenant "
        f"has {result[0][0]} of the source's {source_row_count} rows, and both accept an INSERT"
    )


run_case(run_scenario)
