"""After `cutover` and its documented undo, the Litestream replica lacks acknowledged commits for good.

The fence's view makes Litestream's next checkpoint fail after it has released its read lock, and it never takes the
lock again. After the undo, the application is restarted first, as docs/migration.md lists it. Its ordinary automatic
checkpoint resets the WAL under Litestream, which skips the frames that it has not read. Litestream is then restarted.

Expected (M11): the undo reverses the cutover, so `litestream restore` and `pagefill import` of the replica have every
commit. `--control` leaves the cutover and the undo out.
"""

import sqlite3
import subprocess
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.migration import LITESTREAM_BINARY, open_database, run_cutover, start_litestream
from support.sql import try_sql

CASES = [Case(bug=115)]

QUERY = "SELECT balance FROM accounts"


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    path, replica_path = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript("""
        CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (1); CREATE TABLE events (id);
        CREATE TABLE files (body); INSERT INTO files VALUES (randomblob(5000000)); PRAGMA wal_checkpoint(TRUNCATE)
    """)
    replicas = {path: {"type": "file", "path": str(replica_path)}}
    litestream = start_litestream(cluster, replicas)
    time.sleep(4)

    def wait_for_next_sync() -> None:
        """Return 200 ms after a sync, so that no later write overlaps one of Litestream's own checkpoints."""
        files = set(replica_path.glob("ltx/0/*.ltx"))
        source.execute("INSERT INTO events VALUES (1)")
        wait_until(lambda: set(replica_path.glob("ltx/0/*.ltx")) - files, "a sync")
        time.sleep(0.2)

    # A WAL of over 1,000 pages makes Litestream attempt a checkpoint, as its timer does once a minute.
    wait_for_next_sync()
    source.execute("UPDATE files SET body = randomblob(5000000)")
    if not is_control:
        run_cutover(cluster, path)
    time.sleep(3)
    if not is_control:
        cluster.run_cli("cutover", "--undo", *cluster.store_flags, path)
    source.close()
    source = open_database(path)
    wait_for_next_sync()
    source.execute("UPDATE accounts SET balance = 2")
    source.execute("UPDATE files SET body = randomblob(5000000)")
    source.execute("INSERT INTO events VALUES (2)")
    time.sleep(3)
    litestream.terminate()
    litestream.wait()
    start_litestream(cluster, replicas)
    time.sleep(3)
    wait_for_next_sync()
    time.sleep(2)

    restored_path = cluster.directory / "restored.db"
    command = [LITESTREAM_BINARY, "restore", "-o", restored_path, f"file://{replica_path}"]
    subprocess.run(command, env={}, check=True)
    restored_rows = sqlite3.connect(restored_path).execute(QUERY).fetchall()
    status = cluster.run_cli(
        "import", *cluster.store_flags, "acme", replica_path, "--accept-missing-commits", check=False
    ).returncode
    tenant_rows = try_sql(cluster, "acme", QUERY)
    if (restored_rows, tenant_rows) != ([(2,)], [(2,)]):
        raise BugFound(
            f"expected the source's {source.execute(QUERY).fetchall()}; `litestream restore` has {restored_rows}, "
            f"and after an import with status {status} the tenant has {tenant_rows}"
        )
    return "the replica has every commit"


run_case(run_scenario)
