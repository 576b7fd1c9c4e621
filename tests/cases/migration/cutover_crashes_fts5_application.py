"""After a cutover, an `UPDATE` or `DELETE` on an FTS5 table ends the application with SIGSEGV.

Trigger: the application uses SQLite 3.40.1 (Debian 12's library, here through Python's `sqlite3` module).
The cutover stops an FTS5 table only by triggers on its shadow tables, and that version crashes after the trigger's
error. SQLite 3.55 does not crash, but reports `constraint failed` without the documented message.

Expected (M9): the statement fails with `attempt to write a readonly database`.
`--control` deletes from an ordinary table.
"""

import sqlite3
import subprocess
import sys

from harness import BugFound, Case, Cluster, run_case
from support.migration import open_database

CASES = [Case(bug=24)]

APPLICATION = """
import sqlite3, sys
try:
    sqlite3.connect(sys.argv[1], isolation_level=None).execute(sys.argv[2])
except sqlite3.Error as error:
    print(error)
"""


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript("""
        CREATE TABLE notes (body TEXT); INSERT INTO notes VALUES ('first'), ('second');
        CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES ('first'), ('second');
    """)

    def delete_row(rowid: int) -> subprocess.CompletedProcess[str]:
        sql = f"DELETE FROM {'notes' if is_control else 'search'} WHERE rowid = {rowid}"
        return subprocess.run(
            [sys.executable, "-c", APPLICATION, path, sql], capture_output=True, text=True, check=False
        )

    before = delete_row(1)
    assert (before.returncode, before.stdout) == (0, ""), before
    cluster.run_cli("import", *cluster.store_flags, "acme", path, "--cutover")
    after = delete_row(2)
    if (after.returncode, after.stdout.strip()) != (0, "attempt to write a readonly database"):
        raise BugFound(
            f"expected `attempt to write a readonly database`; with SQLite {sqlite3.sqlite_version} the application "
            f"exited with {after.returncode} and printed {after.stdout.strip()!r}"
        )
    return "the statement fails with the documented message"


run_case(run_scenario)
