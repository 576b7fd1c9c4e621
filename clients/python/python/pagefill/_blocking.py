"""The blocking interface, which is that of `sqlite3`."""

from __future__ import annotations

import importlib
import operator
from collections.abc import Callable, Coroutine, Iterable, Iterator
from typing import TYPE_CHECKING, Any, TypeVar

from ._base_connection import BaseConnection, Parameters
from ._base_cursor import NO_ROW, BaseCursor

if TYPE_CHECKING:
    from typing_extensions import Self

T = TypeVar("T")


def run_coroutine(coroutine: Coroutine[Any, Any, T]) -> T:
    try:
        coroutine.send(None)
    except StopIteration as stop:
        result: T = stop.value
        return result
    raise TypeError("a blocking cursor cannot use a connection of pagefill.aio")


class Cursor(BaseCursor["Connection"]):
    def execute(self, sql: str, parameters: Parameters = (), /) -> Self:
        run_coroutine(self._execute(sql, parameters))
        return self

    def executemany(
        self, sql: str, parameter_sets: Iterable[Parameters], /, *, returning: bool = False
    ) -> Self:
        """With `returning`, the rows of all runs can be fetched, in order."""
        run_coroutine(self._execute_many(sql, parameter_sets, returning))
        return self

    def executescript(self, sql: str, /) -> Self:
        run_coroutine(self._execute_script(sql))
        return self

    def fetchone(self) -> Any:
        return self._fetch_row(None)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        return self._fetch_rows(self.arraysize if size is None else operator.index(size))

    def fetchall(self) -> list[Any]:
        return self._fetch_rows(None)

    def close(self) -> None:
        self._close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        if (row := self._fetch_row(NO_ROW)) is NO_ROW:
            raise StopIteration
        return row


class Connection(BaseConnection):
    def cursor(self, factory: Callable[[Any], Cursor] = Cursor) -> Cursor:
        self._get_native()
        cursor = factory(self)
        if not issubclass(type(cursor), Cursor):
            raise TypeError(f"factory must return a cursor, not {type(cursor).__name__}")
        if self.row_factory is not None:
            cursor.row_factory = self.row_factory
        return cursor

    def execute(self, sql: str, parameters: Parameters = (), /) -> Cursor:
        return Connection.cursor(self).execute(sql, parameters)

    def executemany(self, sql: str, parameter_sets: Iterable[Parameters], /) -> Cursor:
        return Connection.cursor(self).executemany(sql, parameter_sets)

    def executescript(self, sql: str, /) -> Cursor:
        return Connection.cursor(self).executescript(sql)

    def commit(self) -> None:
        run_coroutine(self._commit())

    def rollback(self) -> None:
        """Needs no server, so it also ends a transaction that was lost."""
        run_coroutine(self._rollback())

    def close(self) -> None:
        run_coroutine(self._close())

    @property
    def total_changes(self) -> int:
        return run_coroutine(self._get_total_changes())

    def iterdump(self, **options: str | None) -> Iterator[str]:
        self._get_open_native()
        lines: Iterator[str] = importlib.import_module("sqlite3.dump")._iterdump(self, **options)
        return lines

    def _commit_for_setter(self, begins_next: bool) -> None:
        self._get_native().commit(begins_next)

    def __enter__(self) -> Self:
        self._get_open_native()
        return self

    def __exit__(self, exception_type: object, *details: object) -> None:
        run_coroutine(self._end_block(exception_type is not None))


def connect(
    url: str,
    token: str | None = None,
    *,
    factory: Callable[..., Connection] = Connection,
    **options: Any,
) -> Connection:
    """Returns a connection to the tenant at `url`, without sending a request.

    `url` has the form `http://SERVER/t/TENANT/`, and may list several servers' URLs, separated by
    commas. `options` are the keyword arguments of `Connection`.
    """
    return factory(url, token, **options)
