"""The logic of `sqlite3.Connection` that the blocking and the asyncio interface share.

Whatever needs a request is a coroutine. For a blocking connection it never suspends.
"""

import os
import sqlite3
import threading
from collections.abc import Callable, Mapping, Sequence
from functools import lru_cache
from pathlib import Path
from typing import Any, ClassVar, NoReturn

from ._native import Connection as NativeConnection
from ._native import Statement

LEGACY_TRANSACTION_CONTROL = -1
# Exceeds the server's default statement timeout and its wait for the write lock together.
DEFAULT_TIMEOUT_SECONDS = 60.0
ISOLATION_LEVELS = ("", "DEFERRED", "IMMEDIATE", "EXCLUSIVE")
MAX_CACHED_SQL_LENGTH = 16_384

Parameters = Sequence[Any] | Mapping[str, Any]
RowFactory = Callable[[Any, tuple[Any, ...]], Any]

get_cached_statement = lru_cache(maxsize=512)(Statement)


def prepare_statement(sql: str) -> Statement:
    if not isinstance(sql, str):
        raise TypeError(f"the SQL must be str, not {type(sql).__name__}")
    is_cacheable = type(sql) is str and len(sql) <= MAX_CACHED_SQL_LENGTH
    return get_cached_statement(sql) if is_cacheable else Statement(sql)


def parse_isolation_level(level: object) -> str | None:
    if level is None:
        return None
    if not isinstance(level, str):
        raise TypeError("isolation_level must be str or None")
    if "\0" in level:
        raise ValueError("embedded null character")
    if not str.isascii(level) or str.upper(level) not in ISOLATION_LEVELS:
        raise ValueError(
            "isolation_level string must be '', 'DEFERRED', 'IMMEDIATE', or 'EXCLUSIVE'"
        )
    return str.upper(level)


def parse_autocommit(mode: object) -> int:
    if isinstance(mode, bool) or (isinstance(mode, int) and mode == LEGACY_TRANSACTION_CONTROL):
        return mode
    raise ValueError("autocommit must be True, False, or sqlite3.LEGACY_TRANSACTION_CONTROL")


def define_unsupported(name: str, reason: str) -> Callable[..., NoReturn]:
    def refuse_call(self: "BaseConnection", *arguments: object, **options: object) -> NoReturn:
        self._get_native()
        raise sqlite3.NotSupportedError(f"pagefill does not support {name}(): {reason}")

    return refuse_call


NO_CALLBACKS = "statements run on the server, which cannot call Python"
NO_FILE_ACCESS = "use `pagefill restore` or `pagefill import` for a whole database"
SERVER_SETTING = "the server controls this"


class BaseConnection:
    Warning = sqlite3.Warning
    Error = sqlite3.Error
    InterfaceError = sqlite3.InterfaceError
    DatabaseError = sqlite3.DatabaseError
    DataError = sqlite3.DataError
    OperationalError = sqlite3.OperationalError
    IntegrityError = sqlite3.IntegrityError
    InternalError = sqlite3.InternalError
    ProgrammingError = sqlite3.ProgrammingError
    NotSupportedError = sqlite3.NotSupportedError

    _is_async: ClassVar[bool] = False
    _native: NativeConnection | None = None
    _is_initialized = False
    _thread_id: int | None = None

    def __init__(
        self,
        url: str,
        token: str | None = None,
        *,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        detect_types: int = 0,
        isolation_level: str | None = "",
        check_same_thread: bool = True,
        cached_statements: int = 128,
        autocommit: int = LEGACY_TRANSACTION_CONTROL,
        ca_file: str | os.PathLike[str] | None = None,
        seeds_only: bool = False,
    ) -> None:
        """`cached_statements` has no effect, because the server caches statements."""
        self._native, self._is_initialized = None, False
        if not timeout > 0:
            raise ValueError(f"timeout limits each request and must be positive, not {timeout!r}")
        self._isolation_level = parse_isolation_level(isolation_level)
        self._autocommit = parse_autocommit(autocommit)
        self._detect_types = detect_types
        self._thread_id = threading.get_ident() if check_same_thread else None
        self.row_factory: RowFactory | None = None
        self.text_factory: Callable[[bytes], Any] = str
        certificates = None if ca_file is None else Path(ca_file).read_bytes()
        token = "" if token is None else token
        self._native = NativeConnection(
            url, token, timeout, certificates, bool(seeds_only), self._is_async
        )
        self._is_initialized = True
        self._begin_if_required()

    async def _complete(self, result: Any) -> Any:
        """Returns the result of a call of the native connection."""
        return result

    def _check_thread(self) -> None:
        if self._thread_id is not None and self._thread_id != threading.get_ident():
            raise sqlite3.ProgrammingError(
                "SQLite objects created in a thread can only be used in that same thread. The "
                f"object was created in thread id {self._thread_id} and this is thread id "
                f"{threading.get_ident()}."
            )

    def _get_open_native(self) -> NativeConnection:
        if self._native is not None:
            return self._native
        if self._is_initialized:
            raise sqlite3.ProgrammingError("Cannot operate on a closed database.")
        raise sqlite3.ProgrammingError("Base Connection.__init__ not called.")

    def _get_native(self) -> NativeConnection:
        self._check_thread()
        return self._get_open_native()

    def _get_implicit_level(self, statement: Statement) -> str | None:
        """Returns the level of the transaction that `statement` begins, if none is open."""
        is_legacy = self._autocommit == LEGACY_TRANSACTION_CONTROL
        return self._isolation_level if is_legacy and statement.is_dml else None

    def _begin_if_required(self) -> None:
        if self._autocommit is False and self._native is not None:
            self._native.begin()

    @property
    def in_transaction(self) -> bool:
        return self._get_open_native().in_transaction

    @property
    def has_lost_transaction(self) -> bool:
        """Whether every call fails until `rollback()`."""
        return self._native is not None and self._native.has_lost_transaction

    @property
    def is_usable(self) -> bool:
        """False once the connection is closed, or has lost its temporary objects."""
        return self._native is not None and self._native.is_usable

    @property
    def isolation_level(self) -> str | None:
        self._get_open_native()
        return self._isolation_level

    @isolation_level.setter
    def isolation_level(self, level: str | None) -> None:
        level = parse_isolation_level(level)
        self._get_open_native()
        if level is None and self._autocommit is not True:
            self._commit_for_setter(begins_next=self._autocommit is False)
        self._isolation_level = level

    @property
    def autocommit(self) -> int:
        self._get_native()
        return self._autocommit

    @autocommit.setter
    def autocommit(self, mode: int) -> None:
        mode = parse_autocommit(mode)
        self._get_native()
        if mode is True:
            self._commit_for_setter(begins_next=False)
        self._autocommit = mode
        self._begin_if_required()

    def _commit_for_setter(self, begins_next: bool) -> None:
        raise NotImplementedError

    async def _commit(self) -> None:
        native = self._get_native()
        if self._autocommit is not True:
            await self._complete(native.commit(self._autocommit is False))

    async def _rollback(self) -> None:
        native = self._get_native()
        if self._autocommit is not True or native.has_lost_transaction:
            await self._complete(native.rollback(self._autocommit is False))

    async def _end_block(self, has_failed: bool) -> None:
        if has_failed:
            return await self._rollback()
        try:
            await self._commit()
        except BaseException:
            await self._rollback()
            raise

    async def _close(self) -> None:
        self._check_thread()
        if not self._is_initialized:
            self._get_open_native()
        native, self._native = self._native, None
        if native is not None:
            await self._complete(native.close())

    async def _get_total_changes(self) -> int:
        statement = prepare_statement("SELECT total_changes()")
        _, rows, *_ = await self._complete(self._get_open_native().execute(statement, (), None))
        return int(rows[0][0])

    create_function = define_unsupported("create_function", NO_CALLBACKS)
    create_aggregate = define_unsupported("create_aggregate", NO_CALLBACKS)
    create_window_function = define_unsupported("create_window_function", NO_CALLBACKS)
    create_collation = define_unsupported("create_collation", NO_CALLBACKS)
    set_authorizer = define_unsupported("set_authorizer", NO_CALLBACKS)
    set_progress_handler = define_unsupported("set_progress_handler", NO_CALLBACKS)
    set_trace_callback = define_unsupported("set_trace_callback", NO_CALLBACKS)
    backup = define_unsupported("backup", NO_FILE_ACCESS)
    serialize = define_unsupported("serialize", NO_FILE_ACCESS)
    deserialize = define_unsupported("deserialize", NO_FILE_ACCESS)
    blobopen = define_unsupported("blobopen", "use substr() to read a part of a blob")
    interrupt = define_unsupported("interrupt", "set `timeout`, or cancel an asyncio task")
    enable_load_extension = define_unsupported("enable_load_extension", SERVER_SETTING)
    load_extension = define_unsupported("load_extension", SERVER_SETTING)
    getconfig = define_unsupported("getconfig", SERVER_SETTING)
    setconfig = define_unsupported("setconfig", SERVER_SETTING)
    getlimit = define_unsupported("getlimit", SERVER_SETTING)
    setlimit = define_unsupported("setlimit", SERVER_SETTING)
