"""A connection that has dropped its only temporary table loses a failover.

By default, `DROP TABLE` follows an empty transaction that has reset `defer_foreign_keys`. Its request has no probe for
temporary objects, so every statement after the failover gets `STATE_LOST`. `--control` omits the pragma.

With `--authorizer`, the table has AUTOINCREMENT. The C library's read of the schema inside the next transaction returns
`temp.sqlite_sequence`, which the replay does not, so that gets `STREAM_EXPIRED`. `--control` omits AUTOINCREMENT.
"""

import ctypes
import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database, SqliteError
from support.driver_programs import start_driver
from support.tenant import list_seed_urls, start_group

CASES = [
    Case(bug=522),
    Case(bug=544, flags="--authorizer", expected_failure="expected a replay of the transaction"),
]
AUTHORIZER = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int, *[ctypes.c_char_p] * 4)(lambda *_: 0)
COUNT_SQL = "SELECT count(*) FROM t"


def check_connection(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    if "--authorizer" in sys.argv:
        database = Database(list_seed_urls(cluster))
        database.library.sqlite3_set_authorizer(database.handle, AUTHORIZER, None)
        creation = f"CREATE TEMP TABLE staging(id INTEGER PRIMARY KEY {'' if is_control else 'AUTOINCREMENT'})"
        for sql in (creation, "DROP TABLE staging", "BEGIN", COUNT_SQL):
            database.query_rows(sql)
        owner.stop_process()
        try:
            database.query_rows(COUNT_SQL)
        except SqliteError as error:
            raise BugFound(f"expected a replay of the transaction, got {error}") from error
        return "the transaction has continued"
    driver, deferral = (
        start_driver(cluster, list_seed_urls(cluster)),
        ["PRAGMA defer_foreign_keys = ON"] * (not is_control),
    )
    for sql in ("CREATE TEMP TABLE staging(id)", *deferral, "BEGIN", "COMMIT", "DROP TABLE staging"):
        assert driver.exchange_line(sql) == []
    owner.stop_process()
    if (results := [driver.exchange_line(COUNT_SQL) for _ in range(2)]) != [[[0]]] * 2:
        raise BugFound(f"expected the count 0 twice on a connection without temporary tables, got {results}")
    return "the connection has continued"


run_case(check_connection)
