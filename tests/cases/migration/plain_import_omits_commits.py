"""A plain `import` exits with 0 although the tenant lacks commits that the source had acknowledged by then.

By default the source is a WAL-mode file that the application writes during the import. With `--litestream` it is a
replica of Litestream 0.5.10, which has got `litestream sync` in its first second; the writes have stopped long before.

Expected: the import fails, or the tenant has every commit. `--control` stops the writes first, or omits the early sync.
"""

import json
import sqlite3
import sys
import time
from pathlib import Path

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.migration import LITESTREAM_BINARY, open_database, start_import, sync_litestream
from support.processes import read_log

CASES = [Case(bug=345), Case(bug=345, flags="--litestream")]
QUERY = "SELECT balance FROM accounts"


def write_under_litestream(cluster: Cluster, path: Path, source: sqlite3.Connection, is_control: bool) -> Path:
    """Return the path of the replica, after Litestream has stopped gracefully."""
    replica_path, configuration_path = cluster.directory / "replica", cluster.directory / "litestream.yml"
    database = {"path": str(path), "replica": {"type": "file", "path": str(replica_path)}}
    configuration_path.write_text(
        json.dumps({"socket": {"enabled": True, "path": "litestream.sock"}, "dbs": [database]})
    )
    command = [LITESTREAM_BINARY, "replicate", "-config", configuration_path]
    litestream = cluster.start_process(
        "litestream", command, {"AWS_EC2_METADATA_DISABLED": "true"}, cwd=cluster.directory
    )
    wait_until((cluster.directory / "litestream.sock").exists, "Litestream's control socket")
    if not is_control:
        sync_litestream(cluster, path)
    time.sleep(3)
    files = set(replica_path.glob("ltx/0/*.ltx"))
    source.execute("INSERT INTO events VALUES (1)")
    wait_until(lambda: set(replica_path.glob("ltx/0/*.ltx")) - files, "a sync")
    time.sleep(0.2)
    source.execute("UPDATE accounts SET balance = 2")
    # This exceeds 1,000 pages, so SQLite's automatic checkpoint runs, and the next commit restarts the WAL.
    source.execute("UPDATE files SET body = randomblob(5000000)")
    source.execute("INSERT INTO events VALUES (2)")
    time.sleep(3)
    litestream.terminate()
    litestream.wait(30)
    return replica_path


def check_import(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    cluster.start_server("s1", "--worker-threads", 2, "--wal-size", "8MiB")
    path = cluster.directory / "app.db"
    source = open_database(path)
    source.executescript("""
        CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (1); CREATE TABLE events (id);
        CREATE TABLE files (body); INSERT INTO files VALUES (randomblob(5000000)); PRAGMA wal_checkpoint(TRUNCATE)
    """)
    uses_replica = "--litestream" in sys.argv
    location = write_under_litestream(cluster, path, source, is_control) if uses_replica else path
    flags = ["--accept-missing-commits"] if uses_replica and is_control else []
    importer = start_import(cluster, "import", "app", location, *flags)
    for _ in range(0 if is_control or uses_replica else 3000):
        if importer.poll() is not None:
            break
        source.execute("UPDATE accounts SET balance = balance + 1")
        time.sleep(0.02)
    if importer.wait(60) != 0:
        assert not is_control, read_log(cluster, "import")
        return "the import failed"
    expected, rows = source.execute(QUERY).fetchall(), cluster.execute_sql("app", QUERY)
    if rows != expected:
        raise BugFound(f"expected the source's {expected}, got {rows} after the output {read_log(cluster, 'import')!r}")
    return f"the tenant has the source's {rows}"


run_case(check_import)
