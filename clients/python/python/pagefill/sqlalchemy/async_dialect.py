"""Presents `pagefill.aio` to SQLAlchemy's greenlets as a blocking DB-API module."""

from typing import Any

from sqlalchemy.connectors.asyncio import (
    AsyncAdapt_dbapi_connection,
    AsyncAdapt_dbapi_cursor,
    AsyncAdapt_terminate,
)
from sqlalchemy.util import await_only

import pagefill
import pagefill.aio

from .dialect import PagefillDialect


class AdaptedCursor(AsyncAdapt_dbapi_cursor):
    __slots__ = ()

    def executemany(self, operation: Any, seq_of_parameters: Any, returning: bool = False) -> None:
        cursor: Any = self._cursor
        await_only(cursor.executemany(operation, seq_of_parameters, returning=returning))
        self._rows.clear()
        self._rows.extend(await_only(cursor.fetchall()))


class AdaptedConnection(AsyncAdapt_terminate, AsyncAdapt_dbapi_connection):
    __slots__ = ()
    _cursor_cls = AdaptedCursor
    _connection: Any

    @property
    def autocommit(self) -> Any:
        return self._connection.autocommit

    @autocommit.setter
    def autocommit(self, mode: int) -> None:
        self._connection.autocommit = mode

    @property
    def in_transaction(self) -> Any:
        return self._connection.in_transaction

    @property
    def isolation_level(self) -> Any:
        return self._connection.isolation_level

    @isolation_level.setter
    def isolation_level(self, level: str | None) -> None:
        await_only(self._connection.set_isolation_level(level))

    async def _terminate_graceful_close(self) -> None:
        await self._connection.close()

    def _terminate_force_close(self) -> None:
        self._connection.stop()


class AdaptedModule:
    def __getattr__(self, name: str) -> Any:
        return getattr(pagefill, name)

    def connect(self, *arguments: Any, **options: Any) -> AdaptedConnection:
        connect = options.pop("async_creator_fn", pagefill.aio.connect)
        return AdaptedConnection(self, await_only(connect(*arguments, **options)))


class AsyncPagefillDialect(PagefillDialect):
    supports_statement_cache = True
    is_async = True
    has_terminate = True
    # `AsyncConnection.stream()` requires this. The driver still holds all rows.
    supports_server_side_cursors = True

    @classmethod
    def import_dbapi(cls) -> Any:
        return AdaptedModule()

    def get_driver_connection(self, connection: Any) -> Any:
        return connection._connection

    def do_terminate(self, dbapi_connection: Any) -> None:
        dbapi_connection.terminate()
