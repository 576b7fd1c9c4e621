"""`import --follow` neither fails nor finishes if the commits that Litestream loses are the cutover's.

Trigger: the condition of docs/migration.md under which Litestream 0.5.10 loses commits at checkpoints (a
`litestream sync` in its first second), and a checkpoint of the application just after `pagefill cutover`.
The source refuses writes, `litestream sync -wait` succeeds, and the import goes on polling without a message.

Expected (M14, docs/migration.md: "The import then fails, at the cutover or as soon as it finds a page missing"):
the import exits, with status 0 or 1. `--control` leaves the checkpoint out.
"""

import contextlib
import json
import subprocess
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.migration import LITESTREAM_BINARY, open_database, run_cutover, start_import, sync_litestream
from support.processes import read_log

CASES = [Case(bug=78)]

WAIT_SECONDS = 70


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    path, replica_path = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id INTEGER PRIMARY KEY); INSERT INTO orders VALUES (1)")
    configuration = {
        "socket": {"enabled": True, "path": "litestream.sock"},
        "dbs": [{"path": str(path), "replica": {"type": "file", "path": str(replica_path)}}],
    }
    (cluster.directory / "litestream.yml").write_text(json.dumps(configuration))
    cluster.start_process(
        "litestream", [LITESTREAM_BINARY, "replicate", "-config", "litestream.yml"], cwd=cluster.directory
    )
    wait_until((cluster.directory / "litestream.sock").exists, "Litestream's control socket")
    sync_litestream(cluster, path)
    time.sleep(3)
    follower = start_import(cluster, "import", "acme", replica_path, "--follow")
    wait_until(lambda: "Following acme" in read_log(cluster, "import"), "the import")
    source.execute("INSERT INTO orders VALUES (2)")
    sync_litestream(cluster, path)
    run_cutover(cluster, path)
    if not is_control:
        source.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
    # Litestream writes to a database whose WAL is empty, which fails after a cutover.
    with contextlib.suppress(subprocess.CalledProcessError):
        sync_litestream(cluster, path)
    try:
        return f"the import exited with {follower.wait(WAIT_SECONDS)}"
    except subprocess.TimeoutExpired:
        raise BugFound(
            f"expected the import to exit; {WAIT_SECONDS} s after the cutover it still runs, and its whole output is "
            f"{read_log(cluster, 'import').strip()!r}"
        ) from None


run_case(run_scenario)
