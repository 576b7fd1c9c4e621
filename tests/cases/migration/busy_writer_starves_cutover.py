"""`import --cutover` fails after 30 s while one writer commits transactions of 250 ms without a pause.

Expected: exit status 0. `--control` makes the writer pause for 250 ms between transactions.
"""

import sqlite3
import threading
import time

from harness import BugFound, Case, Cluster, run_case
from support.migration import open_database

CASES = [Case(bug=112)]

TRANSACTION_SECONDS = 0.25


def run_cutover_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    path = cluster.directory / "acme.db"
    connection = open_database(path)
    connection.execute("CREATE TABLE jobs (id)")
    stop_event = threading.Event()

    def write_rows() -> None:
        try:
            while not stop_event.is_set():
                connection.execute("BEGIN IMMEDIATE")
                connection.execute("INSERT INTO jobs VALUES (1)")
                time.sleep(TRANSACTION_SECONDS)
                connection.execute("COMMIT")
                if is_control:
                    time.sleep(TRANSACTION_SECONDS)
        except sqlite3.Error:
            connection.rollback()

    threading.Thread(target=write_rows, daemon=True).start()
    result = cluster.run_cli("import", "acme", path, "--cutover", *cluster.store_flags, check=False)
    stop_event.set()
    if result.returncode != 0:
        raise BugFound(f"expected exit status 0, got {result.returncode}: {result.stderr}")
    return result.stdout


run_case(run_cutover_case)
