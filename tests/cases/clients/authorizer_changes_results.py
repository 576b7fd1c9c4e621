"""With an authorizer, the library's own reads and transactions change a connection's state.

Each sequence runs on a file and on a tenant, as prepared statements and with `sqlite3_exec`. After each statement, the
result, the counters and `defer_foreign_keys` must be equal. `--counters` selects the sequences with a temporary table.
`--control` sets no authorizer.
"""

import ctypes
import itertools
import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database, SqliteError
from support.tenant import start_tenant

CASES = [Case(bug=522), Case(bug=528, flags="--counters")]

SQLITE_DELETE = 9
AUTHORIZER = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int, *[ctypes.c_char_p] * 4)(
    lambda _, action, table, column, schema, trigger: (action, table, schema) == (SQLITE_DELETE, b"log", b"main")
)
SCHEMA = """
    CREATE TABLE parent(id INTEGER PRIMARY KEY); INSERT INTO parent VALUES (1); CREATE TABLE log(id);
    CREATE TABLE restricted(id REFERENCES parent ON DELETE RESTRICT); INSERT INTO restricted VALUES (1);
    CREATE TABLE child(id UNIQUE REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
    CREATE TRIGGER audit AFTER INSERT ON child BEGIN INSERT INTO log VALUES (1), (2); END;
    CREATE VIRTUAL TABLE documents USING fts5(body)"""
STATE_QUERIES = "PRAGMA defer_foreign_keys", "SELECT changes(), total_changes()"
DEFERRAL, TEMPORARY_TABLE = "PRAGMA defer_foreign_keys = ON", "CREATE TEMP TABLE report(id)"
DEFERRAL_SEQUENCES = [
    [DEFERRAL, "SELECT 1", "WITH a AS (SELECT 1) SELECT * FROM a", "SELECT * FROM parent"],
    [DEFERRAL, "BEGIN", "COMMIT", DEFERRAL, "BEGIN", "ROLLBACK"],
    [DEFERRAL, "REPLACE INTO parent VALUES (1)"],
    [TEMPORARY_TABLE, DEFERRAL, "SELECT 1", "DELETE FROM missing", "SELECT * FROM report"],
]
COUNTER_SEQUENCES = [
    [TEMPORARY_TABLE, "INSERT INTO child VALUES (2), (3)", "INSERT OR FAIL INTO child VALUES (2), (2)"],
    [TEMPORARY_TABLE, "INSERT INTO documents VALUES ('a'), ('b'), ('c')"],
    # After the rollback, `log` is the tenant's table again.
    ["BEGIN", "CREATE TEMP TABLE log(id UNIQUE)", "INSERT OR ROLLBACK INTO log VALUES (1), (1)", "DELETE FROM log"],
    # Only with foreign keys does the last statement reach the tenant.
    [
        "PRAGMA foreign_keys = OFF",
        "CREATE TEMP TABLE batch(id INTEGER PRIMARY KEY)",
        "CREATE TEMP TABLE item(id REFERENCES batch ON DELETE CASCADE)",
        "CREATE TEMP TRIGGER removal AFTER DELETE ON item BEGIN INSERT INTO log VALUES (old.id); END",
        "INSERT INTO batch VALUES (1)",
        "PRAGMA foreign_keys = ON; DELETE FROM batch",
    ],
]


def run_sequence(name: object, statements: list[str], is_prepared: bool, is_control: bool) -> list[object]:
    database, outcomes = Database(name), []
    database.execute_script("PRAGMA foreign_keys = ON; SELECT * FROM parent, documents")
    if not is_control:
        database.library.sqlite3_set_authorizer(database.handle, AUTHORIZER, None)
    for sql in statements:
        try:
            code = database.step_statement(sql) if is_prepared else database.try_script(sql)
            result = database.check_code(code)
        except SqliteError as error:
            result = str(error)
        state = [database.query_rows(query) for query in STATE_QUERIES]
        outcomes.append((sql, result, state))
    database.library.sqlite3_close(database.handle)
    return outcomes


def check_results(cluster: Cluster, is_control: bool) -> str:
    names = cluster.directory / "local.db", start_tenant(cluster)
    for name in names:
        Database(name).execute_script(SCHEMA)
    sequences = COUNTER_SEQUENCES if "--counters" in sys.argv else DEFERRAL_SEQUENCES
    for statements, is_prepared in itertools.product(sequences, (True, False)):
        for expected, actual in zip(*(run_sequence(name, statements, is_prepared, is_control) for name in names)):
            if actual != expected:
                raise BugFound(f"expected {expected}, as on a file, got {actual}")
    return f"{len(sequences)} sequences have the results of a file"


run_case(check_results)
