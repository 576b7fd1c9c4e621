"""SQLAlchemy's dialect for `sqlite3`, connected to a tenant in place of a file."""

from collections.abc import Sequence
from typing import Any, cast

from sqlalchemy import exc, pool, util
from sqlalchemy.dialects.sqlite.base import SQLiteCompiler, SQLiteExecutionContext
from sqlalchemy.dialects.sqlite.pysqlite import SQLiteDialect_pysqlite
from sqlalchemy.engine import URL, Dialect
from sqlalchemy.engine.interfaces import ExecuteStyle

import pagefill

LEGACY_CONTROL = pagefill.LEGACY_TRANSACTION_CONTROL
URL_FORM = "sqlite+pagefill://:TOKEN@HOST:PORT/t/TENANT/"
# A write that needs no table, and changes no row and no counter.
WRITE_LOCK_SQL = "PRAGMA incremental_vacuum(1)"
# The query parameters that are arguments of `pagefill.connect`.
OPTION_PARSERS: dict[str, Any] = {
    "autocommit": util.asbool,
    "ca_file": str,
    "detect_types": int,
    "isolation_level": str,
    "seeds_only": util.asbool,
    "timeout": float,
}


def begin_transaction(connection: Any, level: str | None) -> None:
    """Begins the transaction that the driver would begin only at the first change of rows.

    With the `level` IMMEDIATE, a transaction that is already open takes the write lock.
    """
    begins_implicitly = (
        connection.autocommit == LEGACY_CONTROL and connection.isolation_level is not None
    )
    if connection.in_transaction:
        if level == "IMMEDIATE":
            connection.execute(WRITE_LOCK_SQL)
    elif begins_implicitly:
        connection.execute(f"BEGIN {level or connection.isolation_level}")


def set_mode(connection: Any, autocommit: int, isolation_level: str | None) -> None:
    """As in `sqlite3`, `isolation_level` has an effect only under legacy transaction control."""
    connection.autocommit = LEGACY_CONTROL
    connection.isolation_level = isolation_level
    connection.autocommit = autocommit


class PagefillCompiler(SQLiteCompiler):
    """Marks the statements that need a transaction although they change no row."""

    needs_transaction = False
    begin_level: str | None = None

    def for_update_clause(self, select: object, **options: object) -> str:
        """SQLite has no row locks, so this takes the write lock."""
        self.needs_transaction, self.begin_level = True, "IMMEDIATE"
        return ""

    def visit_savepoint(self, savepoint_stmt: object, **options: object) -> Any:
        """Outside a transaction, the savepoint's RELEASE would commit."""
        self.needs_transaction = True
        return super().visit_savepoint(savepoint_stmt, **options)  # type: ignore[no-untyped-call]


class PagefillExecutionContext(SQLiteExecutionContext):
    def pre_exec(self) -> None:
        """Sends thousands of INSERTs in one request where SQLAlchemy would send one for each row.

        It does that for generated keys, as SQLite does not order the RETURNING rows of one INSERT.
        """
        if self.execute_style is ExecuteStyle.INSERTMANYVALUES:
            plan = cast(Any, self.compiled)._insertmanyvalues
            if plan.sort_by_parameter_order and plan.sentinel_columns is None:
                self.execute_style = ExecuteStyle.EXECUTEMANY

    def create_server_side_cursor(self) -> Any:
        return self._dbapi_connection.cursor(server_side=True)


class PagefillDialect(SQLiteDialect_pysqlite):
    driver = "pagefill"
    supports_statement_cache = True
    statement_compiler = PagefillCompiler
    execution_ctx_cls = PagefillExecutionContext

    @classmethod
    def import_dbapi(cls) -> Any:
        return pagefill

    @classmethod
    def get_async_dialect_cls(cls, url: URL) -> type[Dialect]:
        from .async_dialect import AsyncPagefillDialect

        return AsyncPagefillDialect

    @classmethod
    def get_pool_class(cls, url: URL) -> type[pool.Pool]:
        return pool.AsyncAdaptedQueuePool if cls.is_async else pool.QueuePool

    def retrieve_dbapi_version(self, dbapi: object) -> Any:
        """Only SQLAlchemy 2.1 and later call this."""
        return util.parse_version_string(pagefill.__version__)

    def create_connect_args(self, url: URL) -> tuple[Sequence[str], dict[str, Any]]:
        if not url.host or url.username:
            raise exc.ArgumentError(f"the URL must have the form {URL_FORM}")
        query = dict(url.normalized_query)
        scheme = "https" if util.asbool(query.pop("tls", ["false"])[-1]) else "http"
        host = f"[{url.host}]" if ":" in url.host else url.host
        addresses = [f"{host}:{url.port}" if url.port else host, *query.pop("host", ())]
        if unknown_names := query.keys() - OPTION_PARSERS.keys():
            raise exc.ArgumentError(
                f"unknown URL parameters {sorted(unknown_names)};"
                f" expected {sorted([*OPTION_PARSERS, 'host', 'tls'])}"
            )
        options = {name: OPTION_PARSERS[name](values[-1]) for name, values in query.items()}
        urls = ",".join(f"{scheme}://{address}/{url.database or ''}" for address in addresses)
        return [urls], {"token": url.password, "check_same_thread": False, **options}

    def on_connect(self) -> Any:
        """The base class registers Python functions, which a server cannot call."""
        return None

    def get_isolation_level_values(self, dbapi_connection: Any) -> Any:
        return ["SERIALIZABLE", "AUTOCOMMIT"]

    def get_isolation_level(self, dbapi_connection: Any) -> Any:
        return "SERIALIZABLE"

    def set_isolation_level(self, dbapi_connection: Any, level: str) -> None:
        autocommit, begin_level = self.get_initial_mode(dbapi_connection)
        if level == "AUTOCOMMIT":
            set_mode(dbapi_connection, LEGACY_CONTROL, None)
        else:
            autocommit = LEGACY_CONTROL if autocommit is True else autocommit
            set_mode(dbapi_connection, autocommit, begin_level or "")

    def reset_isolation_level(self, dbapi_conn: Any) -> None:
        if self._on_connect_isolation_level is None:
            set_mode(dbapi_conn, *self.get_initial_mode(dbapi_conn))
        else:
            self.set_isolation_level(dbapi_conn, self._on_connect_isolation_level.upper())

    def get_initial_mode(self, dbapi_connection: Any) -> Any:
        """Returns `autocommit` and `isolation_level` as they were at the first call."""
        mode = (dbapi_connection.autocommit, dbapi_connection.isolation_level)
        return vars(self.get_driver_connection(dbapi_connection)).setdefault("_initial_mode", mode)

    def detect_autocommit_setting(self, dbapi_conn: Any) -> bool:
        if dbapi_conn.autocommit == LEGACY_CONTROL:
            return dbapi_conn.isolation_level is None
        return bool(dbapi_conn.autocommit)

    def is_disconnect(self, e: Any, connection: Any, cursor: Any) -> bool:
        """The driver reconnects by itself, unless it cannot restore the connection's state."""
        return getattr(e, "code", None) == "STATE_LOST" or super().is_disconnect(
            e, connection, cursor
        )

    def do_execute(self, cursor: Any, statement: str, parameters: Any, context: Any = None) -> None:
        if context is not None and getattr(context.compiled, "needs_transaction", False):
            begin_transaction(context.root_connection.connection, context.compiled.begin_level)
        cursor.execute(statement, parameters)

    def do_executemany(
        self, cursor: Any, statement: str, parameters: Any, context: Any = None
    ) -> None:
        returning = bool(context and getattr(context.compiled, "effective_returning", False))
        cursor.executemany(statement, parameters, returning=returning)

    def do_commit(self, dbapi_connection: Any) -> None:
        """SQLAlchemy takes a failed COMMIT as the end of its transaction, and SQLite does not."""
        try:
            dbapi_connection.commit()
        except pagefill.Error:
            dbapi_connection.rollback()
            raise
