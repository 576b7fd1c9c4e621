"""Checks what differs from a file, on the tenant whose URL with a query is the argument."""

import ctypes
import os
import sqlite3
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from ctypes import byref, c_char_p, c_void_p

URL = sys.argv.pop()


class LimitTest(unittest.TestCase):
    def setUp(self) -> None:
        self.connection = sqlite3.connect(URL, isolation_level=None)
        self.addCleanup(self.connection.close)
        self.connection.executescript("CREATE TABLE IF NOT EXISTS t (a); DELETE FROM t")

    def count_rows(self) -> int:
        return int(self.connection.execute("SELECT count(*) FROM t").fetchone()[0])

    def test_client_defined_function_fails_when_it_is_used(self) -> None:
        self.connection.execute("SELECT upper('a')")
        self.connection.create_function("upper", 1, str.lower)
        self.assertEqual(self.count_rows(), 0)
        for execute in (self.connection.execute, self.connection.executescript):
            with self.assertRaisesRegex(sqlite3.OperationalError, "client-defined .* upper"):
                execute("SELECT upper('a')")

    def test_features_that_need_the_file_fail(self) -> None:
        for operation in (
            lambda: self.connection.backup(sqlite3.connect(":memory:")),
            lambda: sqlite3.connect(":memory:").backup(self.connection),
            lambda: self.connection.blobopen("t", "a", 1),
            lambda: self.connection.deserialize(b"x"),
            lambda: self.connection.create_collation("nocase", lambda left, right: 0),
        ):
            with self.assertRaisesRegex(sqlite3.OperationalError, "not available on a pagefill"):
                operation()

    def test_call_without_effect_fails_the_next_statement(self) -> None:
        library = ctypes.CDLL("libsqlite3.so.0")
        library.sqlite3_errmsg.restype = c_char_p
        ignore_action = ctypes.CFUNCTYPE(ctypes.c_int)(lambda: sqlite3.SQLITE_IGNORE)
        for expected_name, function, *arguments in (
            (b"ENABLE_TRIGGER", "db_config", 1003, 0, None),
            (b"RESET_DATABASE", "db_config", 1009, 1, None),
            (b"ENABLE_VIEW", "db_config", 1015, 0, None),
            (b"ENABLE_COMMENTS", "db_config", 1022, 0, None),
            (b"SQLITE_IGNORE", "set_authorizer", ignore_action, None),
            (b"WAL hook", "wal_hook", ignore_action, None),
            (b"sqlite3_drop_modules", "drop_modules", None),
            (b"redefining RTRIM", "create_collation", b"RTRIM", 1, None, ignore_action),
            (b"module json_each", "create_module", b"json_each", bytes(256), None),
            (b"sqlite3_set_last_insert_rowid", "set_last_insert_rowid", ctypes.c_int64(5)),
        ):
            database = c_void_p()
            library.sqlite3_open(URL.encode(), byref(database))
            getattr(library, f"sqlite3_{function}")(database, *arguments)
            sql = b"INSERT INTO t SELECT last_insert_rowid() FROM json_each('[1]')"
            self.assertEqual(library.sqlite3_exec(database, sql, None, None, None), 1)
            self.assertIn(expected_name, library.sqlite3_errmsg(database))
        self.assertEqual(self.count_rows(), 0)

    def test_invalid_utf8_fails_where_its_replacement_would_show(self) -> None:
        library, database = ctypes.CDLL("libsqlite3.so.0"), c_void_p()
        library.sqlite3_errmsg.restype = c_char_p
        library.sqlite3_open(URL.encode(), byref(database))
        for sql in (
            "INSERT INTO t VALUES (1) RETURNING 'é'",
            "SELECT 1 /* é */ + 2",
            'INSERT INTO t SELECT 1 AS "é"',
            "INSERT INTO t SELECT 'é''",
            "ALTER TABLE t ADD b DEFAULT 'é'",
        ):
            code = library.sqlite3_exec(database, sql.encode("latin-1"), None, None, None)
            self.assertEqual(code, 1, sql)
            self.assertIn(b"not UTF-8", library.sqlite3_errmsg(database))
        self.assertEqual(self.count_rows(), 0)

    def test_emptied_link_file_fails_its_connections(self) -> None:
        with tempfile.NamedTemporaryFile("w", suffix=".pagefill") as link_file:
            print(URL, file=link_file, flush=True)
            connection = sqlite3.connect(link_file.name)
            connection.execute("SELECT 1")
            link_file.truncate(0)
            with self.assertRaisesRegex(sqlite3.OperationalError, "is empty"):
                connection.execute("SELECT 1")

    def test_invalid_names_fail(self) -> None:
        for name, expected_message in (
            (f"{URL}&tokn=1", 'invalid URL parameter "tokn"'),
            ("missing.pagefill", "cannot read"),
            (f"{URL}&token=wrong", "AUTH_JWT_INVALID"),
            (f"{URL}&mode=ro", "readonly"),
        ):
            with self.assertRaisesRegex(sqlite3.DatabaseError, expected_message):
                sqlite3.connect(name).execute("DELETE FROM t")

    def test_child_of_fork_leaves_the_transaction_open(self) -> None:
        self.connection.executescript("BEGIN; INSERT INTO t VALUES (1)")
        if (process_id := os.fork()) == 0:
            exit_status = 1
            try:
                self.assertRaises(sqlite3.InterfaceError, self.connection.execute, "COMMIT")
                self.connection.close()
                exit_status = sqlite3.connect(URL).execute("SELECT count(*) FROM t").fetchone()[0]
            finally:
                os._exit(exit_status)
        self.assertEqual(os.waitpid(process_id, 0)[1], 0)
        self.connection.commit()
        self.assertEqual(self.count_rows(), 1)

    def test_threads_share_the_sockets(self) -> None:
        def insert_row(value: int) -> None:
            sqlite3.connect(URL, isolation_level=None).execute("INSERT INTO t VALUES (?)", [value])

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(insert_row, range(40)))
        self.assertEqual(self.count_rows(), 40)


unittest.main()
