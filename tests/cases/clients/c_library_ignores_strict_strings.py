"""`SQLITE_DBCONFIG_DQS_DML = 0` succeeds and has no effect, so a misspelled quoted column matches every row.

On a file the `DELETE` fails with "no such column". `--control` does not quote the name.
"""

import contextlib
import ctypes
from typing import Any

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database, SqliteError
from support.tenant import start_tenant

CASES = [Case(bug=336)]

SQLITE_DBCONFIG_DQS_DML = 1013


def count_remaining_rows(name: Any, column: str) -> int:
    database = Database(name)
    database.execute_script("CREATE TABLE notes (deleted_at); INSERT INTO notes VALUES (NULL), (NULL), (NULL)")
    with contextlib.suppress(SqliteError):
        value = ctypes.c_int(-1)
        code = database.library.sqlite3_db_config(database.handle, SQLITE_DBCONFIG_DQS_DML, 0, ctypes.byref(value))
        if (code, value.value) == (0, 0):
            database.query_rows(f"DELETE FROM notes WHERE {column} IS NOT NULL")
    return len(Database(name).query_rows("SELECT * FROM notes"))


def check_option(cluster: Cluster, is_control: bool) -> str:
    column = "removed_at" if is_control else '"removed_at"'
    names = (cluster.directory / "local.db", start_tenant(cluster))
    expected, actual = (count_remaining_rows(name, column) for name in names)
    if actual != expected:
        raise BugFound(f"the DELETE leaves {expected} rows in a file, and {actual} in the tenant")
    return f"both keep {actual} rows"


run_case(check_option)
