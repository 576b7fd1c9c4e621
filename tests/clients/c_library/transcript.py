"""Prints what CPython's `sqlite3` and SQLite's C API return on the database in the argument."""

import ctypes
import sqlite3
import sys
from collections.abc import Callable
from ctypes import byref, c_char_p, c_void_p

VALUES = [None, 0, -(2**63), 2**63 - 1, 0.1, float("inf"), "", "é\0x", b"", b"\0\xff", "7up"]
STATEMENTS = """
    CREATE TABLE t (id INTEGER PRIMARY KEY, "a ""b" VARCHAR(9) UNIQUE, c)
    CREATE TABLE log (id)
    CREATE TRIGGER copy AFTER INSERT ON t BEGIN INSERT INTO log VALUES (new.id); END
    INSERT INTO t VALUES (5, 'x', 1), (6, 'y', 2) RETURNING id
    INSERT INTO t VALUES (7, 'x', 1)
    INSERT OR FAIL INTO t VALUES (8, 'z', 1), (9, 'x', 1)
    SELECT * FROM t
    ALTER TABLE t ADD COLUMN d DEFAULT 4
    SELECT * FROM t
    SELECT * FROM missing
    SELEC 1
    -- nothing
    SELECT 1; SELECT 2
    BEGIN
    UPDATE t SET c = 3
    SAVEPOINT inner
    DELETE FROM t
    ROLLBACK TO inner
    INSERT OR ROLLBACK INTO t (id) VALUES (5)
    COMMIT
    SELECT sum(c), abs(-9223372036854775807 - 1) FROM t
    PRAGMA table_info(t)
"""


def print_outcome(label: object, operation: Callable[[], object]) -> None:
    try:
        print(label, operation())
    except sqlite3.Error as error:
        print(label, type(error).__name__, getattr(error, "sqlite_errorname", None), error)


def print_python_results(name: str) -> None:
    connection = sqlite3.connect(name, isolation_level=None)

    def execute(sql: str, parameters: list[object] | dict[str, int]) -> object:
        cursor = connection.execute(sql, parameters)
        return cursor.fetchall(), cursor.description, cursor.rowcount, cursor.lastrowid

    for sql in STATEMENTS.strip().splitlines():
        print_outcome(sql, lambda sql=sql: execute(sql, []))
        print(connection.in_transaction, connection.total_changes)
    for value in VALUES:
        print_outcome(value, lambda value=value: execute("SELECT ?1, typeof(?1)", [value]))
    print(execute("SELECT ?3, ?, ?1", [1, 2, 3, 4]), execute("SELECT :a, @b, :a", {"a": 1, "b": 2}))
    print(execute(f"SELECT count(*) FROM t WHERE id IN ({'?,' * 4999}?)", list(range(5000))))
    print_outcome("script", lambda: connection.executescript("DELETE FROM log; bad; DROP TABLE t"))
    print(list(connection.iterdump()))


def print_c_results(name: str) -> None:
    library = ctypes.CDLL("libsqlite3.so.0")
    for function in ("column_text", "column_decltype", "errmsg", "sql", "bind_parameter_name"):
        getattr(library, f"sqlite3_{function}").restype = c_char_p
    database, statement, tail = c_void_p(), c_void_p(), c_char_p()
    print(library.sqlite3_open(name.encode(), byref(database)))

    @ctypes.CFUNCTYPE(ctypes.c_int, c_void_p, ctypes.c_int, *[ctypes.POINTER(c_char_p)] * 2)
    def print_row(_: object, count: int, values: list[bytes], names: list[bytes]) -> int:
        print(values[:count], names[:count], library.sqlite3_exec(database, b"SELECT 1", 0, 0, 0))
        return values[0] == b"6"

    print(library.sqlite3_exec(database, b"SELECT id, NULL FROM t; DROP TABLE t", print_row, 0, 0))
    script = b"INSERT INTO log (rowid) VALUES (41), (42); SELECT 1"
    print(library.sqlite3_exec(database, script, 0, 0, 0), library.sqlite3_changes(database))
    print(library.sqlite3_last_insert_rowid(database))

    sql = b" SELECT id, '7up', :x FROM t; rest"
    print(library.sqlite3_prepare_v2(database, sql, -1, byref(statement), byref(tail)), tail.value)
    print(library.sqlite3_sql(statement), library.sqlite3_bind_parameter_name(statement, 1))
    print(library.sqlite3_column_count(statement), library.sqlite3_column_decltype(statement, 0))
    print(library.sqlite3_bind_int(statement, 2, 1), library.sqlite3_errmsg(database))
    print(library.sqlite3_close(database), library.sqlite3_close_v2(database))
    for _ in range(5):
        print(library.sqlite3_step(statement), library.sqlite3_data_count(statement))
        print(library.sqlite3_column_text(statement, 0), library.sqlite3_column_int(statement, 1))
        print(library.sqlite3_stmt_busy(statement), library.sqlite3_stmt_readonly(statement))
    print(library.sqlite3_reset(statement), library.sqlite3_finalize(statement))


print_python_results(sys.argv[1])
print_c_results(sys.argv[1])
