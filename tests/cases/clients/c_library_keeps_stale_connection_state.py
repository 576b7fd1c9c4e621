"""The C library answers from its own copy of a connection's state, which differs from the server's.

- Default: after `PRAGMA foreign_keys = OFF`, `SQLITE_DBCONFIG_ENABLE_FKEY = 1` succeeds and an orphan row is accepted.
- `--rowid`: after a script inserts the rowid 0, `sqlite3_last_insert_rowid` returns the previous row's.
- `--total`: `sqlite3_total_changes` omits the rows that FTS5 writes at `COMMIT`.

Each result is compared with that of a file. `--control` compares two files.
"""

import ctypes
import sys
from typing import Any

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database
from support.tenant import start_tenant

CASES = [
    Case(bug=339),
    Case(bug=339, flags="--rowid"),
    Case(bug=339, flags="--total"),
]

SQLITE_DBCONFIG_ENABLE_FKEY = 1002


def get_result(name: Any) -> int:
    database = Database(name)
    library, handle = database.library, database.handle
    database.try_script("CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (id REFERENCES parent)")
    if "--rowid" in sys.argv:
        database.try_script("INSERT INTO parent VALUES (7)")
        database.try_script("DELETE FROM child; INSERT INTO parent VALUES (0)")
        return library.sqlite3_last_insert_rowid(handle)
    if "--total" in sys.argv:
        database.try_script("CREATE VIRTUAL TABLE notes USING fts5 (body); BEGIN; INSERT INTO notes VALUES ('a')")
        earlier_total = library.sqlite3_total_changes(handle)
        database.try_script("COMMIT")
        return library.sqlite3_total_changes(handle) - earlier_total
    database.try_script("PRAGMA foreign_keys = OFF")
    library.sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_FKEY, 1, ctypes.byref(ctypes.c_int()))
    return database.try_script("INSERT INTO child VALUES (1)")


def check_state(cluster: Cluster, is_control: bool) -> str:
    expected = get_result(cluster.directory / "local.db")
    actual = get_result(cluster.directory / "other.db" if is_control else start_tenant(cluster))
    if actual != expected:
        raise BugFound(f"the call returns {expected} on a file, and {actual} on the tenant")
    return f"both return {actual}"


run_case(check_state)
