"""The documented way back from a stuck cutover ends with a stale tenant, which the next `--all` reports as done.

Trigger: the store stalls the last write of `import --all --cutover`, while the source already refuses writes. As
docs/migration.md says, the operator stops the import (it prints only `interrupted`) and runs `cutover --undo`. The
tenant does not exist then, so there is nothing to delete. The application commits again. The store recovers and
applies the write. The operator repeats the command, which exits with 0 and leaves the source unfenced.

Expected (M10, M11): after the undo, the source and the tenant do not both accept writes; or the import reports an
unknown outcome. `--control` stalls the upload before that write instead.
"""

import signal
import time

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.migration import open_database, start_import
from support.processes import read_log
from support.sql import try_sql

CASES = [Case(bug=23)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    location = cluster.directory / "sources"
    location.mkdir()
    source = open_database(location / "acme.db")
    source.executescript("CREATE TABLE orders (id INTEGER PRIMARY KEY); INSERT INTO orders VALUES (1)")

    # An open write transaction holds the import at its fence, so that the fault selects only later requests.
    source.execute("BEGIN IMMEDIATE")
    first_import = start_import(cluster, "import1", "--all", location, "--cutover")
    time.sleep(4)
    stall = {"kind": "stall", "client": "import1", "method": "PUT"}
    cluster.set_store_faults(stall | {"key_contains": "/layer"})
    source.execute("COMMIT")
    wait_until(
        lambda: source.execute("SELECT 1 FROM sqlite_schema WHERE name = '_pagefill_cutover'").fetchall(), "the fence"
    )
    time.sleep(3)
    if not is_control:
        # The activation is the first write of the manifest after the last upload.
        cluster.set_store_faults(stall | {"key_contains": "/manifest"})
        time.sleep(3)
    first_import.send_signal(signal.SIGINT)
    assert first_import.wait(30) == 1
    cluster.run_cli("cutover", "--undo", location / "acme.db")
    assert getattr(try_sql(cluster, "acme", "SELECT 1"), "code", None) == "TENANT_NOT_FOUND"
    # A connection that has seen the cutover stays read-only.
    source = open_database(location / "acme.db")
    source.executemany("INSERT INTO orders VALUES (?)", [(row_id,) for row_id in range(2, 101)])
    cluster.set_store_faults()
    time.sleep(2)

    is_tenant_live = not isinstance(try_sql(cluster, "acme", "INSERT INTO orders VALUES (1000)"), RequestError)
    second_import = cluster.run_cli("import", *cluster.store_flags, "--all", location, "--cutover", check=False)
    rows = try_sql(cluster, "acme", "SELECT count(*) FROM orders WHERE id <= 100")
    if is_tenant_live or rows != [(100,)]:
        raise BugFound(
            f"expected no tenant after {read_log(cluster, 'import1').strip()!r} and the undo; it accepts writes, and after "
            f"a second import with status {second_import.returncode} it has {rows} of the source's 100 rows"
        )
    return "the second import created the tenant with all 100 rows"


run_case(run_scenario)
