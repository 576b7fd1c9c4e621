"""The asyncio interface. Its methods are those of `aiosqlite`.

Cancelling a call whose request is in flight loses its transaction. A call that has just finished
stays applied, so roll back after any cancellation.
"""

from __future__ import annotations

import sqlite3
from collections.abc import Coroutine, Generator, Iterable
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from ._base_connection import BaseConnection, Parameters, parse_isolation_level
from ._base_cursor import NO_ROW, BaseCursor
from ._native import Task
from ._task_waiter import get_task_waiter

if TYPE_CHECKING:
    from typing_extensions import Self

__all__ = ["Connection", "Cursor", "connect"]

ResourceT = TypeVar("ResourceT", "Connection", "Cursor")


class Opening(Coroutine[Any, Any, ResourceT], Generic[ResourceT]):
    """Can be awaited, or used in `async with`, which closes the result at its end."""

    def __init__(self, coroutine: Coroutine[Any, Any, ResourceT]) -> None:
        self._coroutine: Coroutine[Any, Any, ResourceT] = coroutine

    def send(self, value: Any) -> Any:
        return self._coroutine.send(value)

    def throw(self, *arguments: Any) -> Any:
        return self._coroutine.throw(*arguments)

    def close(self) -> None:
        self._coroutine.close()

    def __await__(self) -> Generator[Any, None, ResourceT]:
        return self._coroutine.__await__()

    async def __aenter__(self) -> ResourceT:
        self._resource: ResourceT = await self._coroutine
        return self._resource

    async def __aexit__(self, *exception_info: object) -> None:
        await self._resource.close()


async def return_value(value: ResourceT) -> ResourceT:
    return value


class Cursor(BaseCursor["Connection"]):
    async def execute(self, sql: str, parameters: Parameters | None = None) -> Cursor:
        await self._execute(sql, () if parameters is None else parameters)
        return self

    async def executemany(
        self, sql: str, parameter_sets: Iterable[Parameters], *, returning: bool = False
    ) -> Cursor:
        await self._execute_many(sql, parameter_sets, returning)
        return self

    async def executescript(self, sql: str) -> Cursor:
        await self._execute_script(sql)
        return self

    async def fetchone(self) -> Any:
        return self._fetch_row(None)

    async def fetchmany(self, size: int | None = None) -> list[Any]:
        return self._fetch_rows(self.arraysize if size is None else size)

    async def fetchall(self) -> list[Any]:
        return self._fetch_rows(None)

    async def close(self) -> None:
        self._close()

    def __aiter__(self) -> Cursor:
        return self

    async def __anext__(self) -> Any:
        if (row := self._fetch_row(NO_ROW)) is NO_ROW:
            raise StopAsyncIteration
        return row

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()


class Connection(BaseConnection):
    """Runs the calls of concurrent tasks one at a time, in the same transaction."""

    _is_async = True

    async def _complete(self, result: Task) -> Any:
        return await get_task_waiter().run_task(result)

    def _create_cursor(self) -> Cursor:
        self._get_native()
        cursor = Cursor(self)
        cursor.row_factory = self.row_factory
        return cursor

    def cursor(self) -> Opening[Cursor]:
        return Opening(return_value(self._create_cursor()))

    def execute(self, sql: str, parameters: Parameters | None = None) -> Opening[Cursor]:
        return Opening(self._create_cursor().execute(sql, parameters))

    async def execute_insert(self, sql: str, parameters: Parameters | None = None) -> Any:
        """Runs `sql`, and returns the row of `SELECT last_insert_rowid()`."""
        cursor = await self.execute(sql, parameters)
        # A second request could follow the insertion of another task.
        cursor._set_rows((("last_insert_rowid()", None),), [(cursor.lastrowid,)], False)
        return await cursor.fetchone()

    async def execute_fetchall(self, sql: str, parameters: Parameters | None = None) -> list[Any]:
        return await (await self.execute(sql, parameters)).fetchall()

    def executemany(self, sql: str, parameter_sets: Iterable[Parameters]) -> Opening[Cursor]:
        return Opening(self._create_cursor().executemany(sql, parameter_sets))

    def executescript(self, sql: str) -> Opening[Cursor]:
        return Opening(self._create_cursor().executescript(sql))

    async def commit(self) -> None:
        await self._commit()

    async def rollback(self) -> None:
        """Needs no server, so it also ends a transaction that was lost."""
        await self._rollback()

    async def close(self) -> None:
        await self._close()

    def stop(self) -> None:
        """Closes the connection without an event loop. The rollback runs in the background."""
        self._native = None

    async def set_isolation_level(self, level: str | None) -> None:
        """Unlike the assignment to `isolation_level`, this can commit the open transaction."""
        if level is None:
            await self._commit()
        self._isolation_level = parse_isolation_level(level)

    async def get_total_changes(self) -> int:
        return await self._get_total_changes()

    def _commit_for_setter(self, begins_next: bool) -> None:
        if self.in_transaction:
            raise sqlite3.ProgrammingError(
                "this assignment would commit the open transaction; await commit() first"
            )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()


def connect(url: str, token: str | None = None, **options: Any) -> Opening[Connection]:
    """Takes the arguments of `pagefill.connect`, but any thread's event loop may use the result."""
    return Opening(return_value(Connection(url, token, **{"check_same_thread": False, **options})))
