"""Runs the same SQL on stock SQLite and on a tenant, with results in one comparable form.

`STOCK_SQLITE_LIBRARY` names the unmodified build of the bundled SQLite version that `setup` makes.
"""

import base64
import ctypes
import functools
import http.client
import json
import os
from typing import Any, NamedTuple

from harness import RequestError, Server

SQLITE_ROW, SQLITE_DONE = 100, 101
DBCONFIG_ENABLE_FKEY, DBCONFIG_DEFENSIVE = 1002, 1010
CODE_NAMES = {
    1: "ERROR", 4: "ABORT", 5: "BUSY", 6: "LOCKED", 7: "NOMEM", 8: "READONLY", 9: "INTERRUPT", 10: "IOERR",
    11: "CORRUPT", 13: "FULL", 17: "SCHEMA", 18: "TOOBIG", 19: "CONSTRAINT", 20: "MISMATCH", 21: "MISUSE",
    23: "AUTH", 25: "RANGE",
}  # fmt: skip


class Result(NamedTuple):
    code: str | None = None
    message: str = ""
    columns: tuple[str, ...] = ()
    rows: tuple[tuple[Any, ...], ...] = ()
    change_count: int = 0


@functools.cache
def load_library() -> ctypes.CDLL:
    library, pointer, integer = ctypes.CDLL(os.environ["STOCK_SQLITE_LIBRARY"]), ctypes.c_void_p, ctypes.c_int
    for name, result_type, argument_types in [
        ("prepare_v2", integer, [pointer, ctypes.c_char_p, integer, pointer, pointer]),
        ("errmsg", ctypes.c_char_p, [pointer]),
        ("column_name", ctypes.c_char_p, [pointer, integer]),
        ("column_int64", ctypes.c_int64, [pointer, integer]),
        ("column_double", ctypes.c_double, [pointer, integer]),
        ("column_text", pointer, [pointer, integer]),
        ("column_blob", pointer, [pointer, integer]),
    ]:
        function = getattr(library, f"sqlite3_{name}")
        function.restype, function.argtypes = result_type, argument_types
    return library


class StockConnection:
    def __init__(self, path: Any):
        self.library, self.handle = load_library(), ctypes.c_void_p()
        assert self.library.sqlite3_open(str(path).encode(), ctypes.byref(self.handle)) == 0
        self.set_option(DBCONFIG_DEFENSIVE, 1)
        self.execute_sql("PRAGMA synchronous = OFF")

    def set_option(self, option: int, value: int) -> int:
        current = ctypes.c_int()
        self.library.sqlite3_db_config(self.handle, option, value, ctypes.byref(current))
        return current.value

    def close(self) -> None:
        self.library.sqlite3_close_v2(self.handle)

    def is_in_transaction(self) -> bool:
        return not self.library.sqlite3_get_autocommit(self.handle)

    def read_value(self, statement: ctypes.c_void_p, index: int) -> Any:
        library = self.library
        value_type = library.sqlite3_column_type(statement, index)
        if value_type == 1:
            return library.sqlite3_column_int64(statement, index)
        if value_type == 2:
            return ("real", library.sqlite3_column_double(statement, index))
        if value_type == 5:
            return None
        address = (library.sqlite3_column_text if value_type == 3 else library.sqlite3_column_blob)(statement, index)
        data = ctypes.string_at(address, library.sqlite3_column_bytes(statement, index)) if address else b""
        return data.decode(errors="surrogateescape") if value_type == 3 else data

    def run_statement(self, sql: str) -> Result:
        library, statement, rows = self.library, ctypes.c_void_p(), []
        code = library.sqlite3_prepare_v2(self.handle, sql.encode(), -1, ctypes.byref(statement), None)
        if code == 0:
            while (code := library.sqlite3_step(statement)) == SQLITE_ROW:
                indexes = range(library.sqlite3_column_count(statement))
                rows.append(tuple(self.read_value(statement, index) for index in indexes))
        if code == SQLITE_DONE:
            indexes = range(library.sqlite3_column_count(statement))
            columns = tuple(library.sqlite3_column_name(statement, index).decode(errors="replace") for index in indexes)
            is_row_write = sql.split(None, 1)[0].upper() in ("INSERT", "UPDATE", "DELETE", "REPLACE")
            result = Result(None, "", columns, tuple(rows), library.sqlite3_changes(self.handle) * is_row_write)
        else:
            message = library.sqlite3_errmsg(self.handle).decode(errors="replace")
            result = Result(f"SQLITE_{CODE_NAMES.get(code & 255, code)}", message)
        library.sqlite3_finalize(statement)
        return result

    def execute_sql(self, *statements: str) -> tuple[tuple[Any, ...], ...]:
        for sql in statements:
            result = self.run_statement(sql)
            assert result.code is None, (sql, result)
        return result.rows


def decode_typed_value(value: dict[str, Any]) -> Any:
    if value["type"] == "integer":
        return int(value["value"])
    if value["type"] == "float":
        return ("real", float(value["value"]))
    if "base64" in value:
        data = base64.b64decode(value["base64"] + "==")
        return data if value["type"] == "blob" else data.decode(errors="surrogateescape")
    return value.get("value")


class TenantStream:
    """A stream with the `x-pagefill-client` header, which promises SQLite's behaviour."""

    def __init__(self, server: Server, tenant: str):
        self.connection = http.client.HTTPConnection(server.host, 8080, timeout=300)
        self.path, self.baton = f"/t/{tenant}/v3/pipeline", None
        self.headers = {"Content-Type": "application/json", "x-pagefill-client": "test/1"}

    def run_statements(self, *statements: str, close: bool = False) -> list[Result]:
        requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements] + [{"type": "close"}] * close
        body = json.dumps({"baton": self.baton, "requests": requests})
        self.connection.request("POST", self.path, body, self.headers)
        response = self.connection.getresponse()
        body = json.loads(response.read())
        if response.status != 200:
            raise RequestError(body["code"], body["message"])
        self.baton, results = body.get("baton"), []
        for entry in body["results"][: len(statements)]:
            if entry["type"] == "error":
                results.append(Result(entry["error"]["code"], entry["error"]["message"]))
                continue
            result = entry["response"]["result"]
            rows = tuple(tuple(map(decode_typed_value, row)) for row in result["rows"])
            columns = tuple(column["name"] for column in result["cols"])
            results.append(Result(None, "", columns, rows, result["affected_row_count"]))
        return results
