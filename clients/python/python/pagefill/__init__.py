"""A DB-API 2.0 driver for pagefill that behaves like `sqlite3`.

The exception classes, adapters and converters are those of `sqlite3` itself.
"""

from sqlite3.dbapi2 import (
    PARSE_COLNAMES,
    PARSE_DECLTYPES,
    Binary,
    DatabaseError,
    DataError,
    Date,
    DateFromTicks,
    Error,
    IntegrityError,
    InterfaceError,
    InternalError,
    NotSupportedError,
    OperationalError,
    PrepareProtocol,
    ProgrammingError,
    Time,
    TimeFromTicks,
    Timestamp,
    TimestampFromTicks,
    Warning,
    adapt,
    adapters,
    complete_statement,
    converters,
    register_adapter,
    register_converter,
)

from ._base_connection import LEGACY_TRANSACTION_CONTROL
from ._blocking import Connection, Cursor, connect
from ._native import VERSION
from ._rows import Row

__version__ = VERSION
apilevel = "2.0"
paramstyle = "qmark"
# With `check_same_thread=False`, threads may share connections and cursors.
threadsafety = 3
# The SQLite of the server with the same version as this package.
sqlite_version_info = (3, 55, 0)
sqlite_version = ".".join(map(str, sqlite_version_info))

__all__ = [
    "LEGACY_TRANSACTION_CONTROL",
    "PARSE_COLNAMES",
    "PARSE_DECLTYPES",
    "Binary",
    "Connection",
    "Cursor",
    "DataError",
    "DatabaseError",
    "Date",
    "DateFromTicks",
    "Error",
    "IntegrityError",
    "InterfaceError",
    "InternalError",
    "NotSupportedError",
    "OperationalError",
    "PrepareProtocol",
    "ProgrammingError",
    "Row",
    "Time",
    "TimeFromTicks",
    "Timestamp",
    "TimestampFromTicks",
    "Warning",
    "adapt",
    "adapters",
    "apilevel",
    "complete_statement",
    "connect",
    "converters",
    "paramstyle",
    "register_adapter",
    "register_converter",
    "sqlite_version",
    "sqlite_version_info",
    "threadsafety",
]
