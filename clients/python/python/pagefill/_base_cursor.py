"""The logic of `sqlite3.Cursor` that the blocking and the asyncio interface share."""

import sqlite3
from collections.abc import Iterable, Iterator, Mapping
from itertools import islice
from threading import get_ident
from typing import Any, Generic, TypeVar

from ._base_connection import (
    LEGACY_TRANSACTION_CONTROL,
    BaseConnection,
    Parameters,
    RowFactory,
    prepare_statement,
)
from ._native import ChunkLock, Statement
from ._native import Connection as NativeConnection
from ._rows import (
    Column,
    Converter,
    Description,
    apply_converter,
    convert_text,
    create_description,
    create_local_cursor,
    find_converters,
    is_row_class,
)

# Marks the end of the rows, as a `row_factory` may return None.
NO_ROW = object()

ConnectionT = TypeVar("ConnectionT", bound=BaseConnection)


class BaseCursor(Generic[ConnectionT]):
    """Holds all rows of its last statement, so fetching needs no request."""

    _connection: ConnectionT
    _is_initialized = False
    _is_closed = False
    # Whether a call is running, during which an adapter or a converter must not use the cursor.
    _is_locked = False
    _description: Description | None = None
    _rowcount = -1
    _lastrowid: int | None = None
    _rows: Iterator[tuple[Any, ...]] = iter(())
    _converters: Mapping[int, Converter] = {}
    _has_invalid_text = False
    # Whether the cursor is open and has a result in which no value needs a conversion.
    _has_plain_rows = False
    arraysize = 1

    def __init__(self, connection: ConnectionT, /) -> None:
        if not isinstance(connection, BaseConnection):
            raise TypeError(f"expected a pagefill connection, not {type(connection).__name__}")
        self._check_unlocked()
        connection._check_thread()
        self._connection, self._is_initialized = connection, True
        self._description, self._rowcount, self._lastrowid = None, -1, None
        self._rows = iter(())
        self.row_factory: RowFactory | None = None

    @property
    def connection(self) -> ConnectionT:
        return self._connection

    @property
    def description(self) -> Description | None:
        return self._description

    @property
    def rowcount(self) -> int:
        return self._rowcount

    @property
    def lastrowid(self) -> int | None:
        return self._lastrowid

    def setinputsizes(self, sizes: object, /) -> None:
        """Does nothing, as DB-API allows."""

    def setoutputsize(self, size: object, column: object = None, /) -> None:
        """Does nothing, as DB-API allows."""

    def _check_unlocked(self) -> None:
        if self._is_locked:
            raise sqlite3.ProgrammingError("Recursive use of cursors not allowed.")

    def _get_native(self) -> NativeConnection:
        if not self._is_initialized:
            raise sqlite3.ProgrammingError("Base Cursor.__init__ not called.")
        if self._is_closed:
            raise sqlite3.ProgrammingError("Cannot operate on a closed cursor.")
        self._check_unlocked()
        return self._connection._get_native()

    def _close(self) -> None:
        if not self._is_closed:
            self._get_native()
        self._connection._get_native()
        self._is_closed, self._rows, self._has_plain_rows = True, iter(()), False

    def _start_statement(self, sql: str) -> tuple[NativeConnection, Statement]:
        native = self._get_native()
        self._description, self._rowcount, self._rows = None, -1, iter(())
        self._has_plain_rows = False
        return native, prepare_statement(sql)

    async def _execute(self, sql: str, parameters: Parameters) -> None:
        native, statement = self._start_statement(sql)
        if statement.is_empty and not parameters:
            return
        connection = self._connection
        self._is_locked = True
        try:
            call = native.execute(statement, parameters, connection._get_implicit_level(statement))
            result = await connection._complete(call)
        finally:
            self._is_locked = False
        columns, rows, has_invalid_text, row_count, self._lastrowid = result
        self._rowcount = row_count if statement.is_dml else -1
        self._set_rows(columns, rows, has_invalid_text)

    async def _execute_many(
        self, sql: str, parameter_sets: Iterable[Parameters], returning: bool
    ) -> None:
        native, statement = self._start_statement(sql)
        iterator = iter(parameter_sets)
        if statement.is_read_only:
            raise sqlite3.ProgrammingError("executemany() can only execute DML statements.")
        level = self._connection._get_implicit_level(statement)
        completed_count, row_count, is_last = 0, 0, False
        columns, rows, has_invalid_text = (), [], False
        # As in `aiosqlite`, no other task's call runs between two chunks.
        lock = ChunkLock() if self._connection._is_async else None
        self._is_locked = True
        try:
            while not is_last:
                call = native.execute_many(
                    statement, iterator, level, completed_count, returning, lock
                )
                result, set_count, is_last = await self._connection._complete(call)
                chunk_columns, chunk_rows, chunk_has_invalid_text, chunk_row_count, _ = result
                columns = chunk_columns or columns
                rows += chunk_rows
                has_invalid_text |= chunk_has_invalid_text
                row_count += chunk_row_count
                completed_count += set_count
        finally:
            if lock is not None:
                lock.release()
            self._is_locked = False
        self._rowcount = row_count if statement.is_dml else -1
        self._set_rows(columns, rows, has_invalid_text)

    def _set_rows(
        self, columns: tuple[Column, ...], rows: list[tuple[Any, ...]], has_invalid_text: bool
    ) -> None:
        detect_types = self._connection._detect_types
        self._rows, self._has_invalid_text = iter(rows), has_invalid_text
        self._description = create_description(columns, detect_types)
        self._converters = find_converters(columns, detect_types) if detect_types else {}
        self._has_plain_rows = not (self._converters or has_invalid_text)

    async def _execute_script(self, sql: str) -> None:
        if not isinstance(sql, str):
            raise TypeError(f"the script must be str, not {type(sql).__name__}")
        if "\0" in sql:
            raise ValueError("embedded null character")
        native = self._get_native()
        is_legacy = self._connection._autocommit == LEGACY_TRANSACTION_CONTROL
        await self._connection._complete(native.execute_script(sql, is_legacy))

    def _fetch_row(self, default: object) -> Any:
        """Equals `_fetch_rows(1)`, with the common case inlined because it runs for each row."""
        if self._has_plain_rows and self.row_factory is None:
            connection = self._connection
            if (
                connection.text_factory is str
                and connection._native is not None
                and connection._thread_id in (get_ident(), None)
            ):
                return next(self._rows, default)
        rows = self._fetch_rows(1)
        return rows[0] if rows else default

    def _fetch_rows(self, size: int | None) -> list[Any]:
        """Returns all remaining rows if `size` is None. As in `sqlite3`, so does a size below 1."""
        self._get_native()
        rows = list(self._rows if size is None or size < 1 else islice(self._rows, size))
        text_factory = self._connection.text_factory
        if self._converters or self._has_invalid_text or text_factory is not str:
            self._is_locked = True
            try:
                rows = [self._convert_row(row, text_factory) for row in rows]
            finally:
                self._is_locked = False
        factory = self.row_factory
        if factory is None or not rows:
            return rows
        if is_row_class(factory):
            local_cursor = create_local_cursor(self._description)
            return [factory(local_cursor, row) for row in rows]
        return [factory(self, row) for row in rows]

    def _convert_row(self, row: tuple[Any, ...], text_factory: Converter) -> tuple[Any, ...]:
        values = list(row)
        if self._description and (self._has_invalid_text or text_factory is not str):
            for index, value in enumerate(row):
                if isinstance(value, str | bytearray) and index not in self._converters:
                    values[index] = convert_text(value, text_factory, self._description[index][0])
        for index, converter in self._converters.items():
            if row[index] is not None:
                values[index] = apply_converter(converter, row[index])
        return tuple(values)
