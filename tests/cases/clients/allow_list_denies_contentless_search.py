"""An allow-list authorizer that suffices on a file fails a search of a full-text table without external content.

The list has the table and the shadow tables that a search reads. The library's scan also reads `search_docsize` of a
contentless table, or with `--columnsize` `search_content`. `--control` uses a table without options.
"""

import ctypes
import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database, SqliteError
from support.tenant import start_tenant

CASES = [Case(bug=553), Case(bug=553, flags="--columnsize")]

SQLITE_READ = 20
READABLE_TABLES = (b"search", b"search_config", b"search_data", b"search_idx", b"sqlite_master")
AUTHORIZER = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int, *[ctypes.c_char_p] * 4)(
    lambda _, action, table, column, schema, trigger: action == SQLITE_READ and table not in READABLE_TABLES
)


def search_table(name: object, option: str) -> object:
    Database(name).execute_script(
        f"CREATE VIRTUAL TABLE search USING fts5(body{option}); INSERT INTO search(rowid, body) VALUES (1, 'hello')"
    )
    database = Database(name)
    database.library.sqlite3_set_authorizer(database.handle, AUTHORIZER, None)
    try:
        return database.query_rows("SELECT rowid FROM search WHERE search MATCH 'hello'")
    except SqliteError as error:
        return str(error)


def check_search(cluster: Cluster, is_control: bool) -> str:
    option = "" if is_control else ", columnsize = 0" if "--columnsize" in sys.argv else ", content = ''"
    expected, actual = (search_table(name, option) for name in (cluster.directory / "local.db", start_tenant(cluster)))
    if actual != expected:
        raise BugFound(f"expected {expected}, as on a file, got {actual}")
    return str(actual)


run_case(check_search)
