"""Maps error codes to the exception classes of `sqlite3`."""

import re
import sqlite3

# Every other code is an OperationalError.
ERROR_CLASSES: dict[str, type[sqlite3.Error]] = {
    "ARGS_INVALID": sqlite3.ProgrammingError,
    "MISUSE": sqlite3.ProgrammingError,
    "REQUEST_TOO_LARGE": sqlite3.DataError,
    "SQLITE_AUTH": sqlite3.DatabaseError,
    "SQLITE_CONSTRAINT": sqlite3.IntegrityError,
    "SQLITE_CORRUPT": sqlite3.DatabaseError,
    "SQLITE_INTERNAL": sqlite3.InternalError,
    "SQLITE_MISMATCH": sqlite3.IntegrityError,
    "SQLITE_MISUSE": sqlite3.InterfaceError,
    "SQLITE_NOTADB": sqlite3.DatabaseError,
    "SQLITE_NOTFOUND": sqlite3.InternalError,
    "SQLITE_RANGE": sqlite3.InterfaceError,
    "SQLITE_TOOBIG": sqlite3.DataError,
}
ARGUMENT_COUNT_PATTERN = re.compile(r"expected (\d+) arguments, got (\d+)")
SQLITE_ERROR = 1


def create_error(
    code: str, message: str, extended_code: str | None, raw_code: int | None, is_retryable: bool
) -> sqlite3.Error:
    """The message of an error that is not SQLite's own starts with its code."""
    if code == "ARGS_INVALID" and (match := ARGUMENT_COUNT_PATTERN.fullmatch(message)):
        message = (
            "Incorrect number of bindings supplied. "
            f"The current statement uses {match[1]}, and there are {match[2]} supplied."
        )
    elif not code.startswith("SQLITE_"):
        message = f"{code}: {message}"
    error = ERROR_CLASSES.get(code, sqlite3.OperationalError)(message)
    vars(error).update(
        code=code,
        is_retryable=is_retryable,
        sqlite_errorcode=raw_code or getattr(sqlite3, code, SQLITE_ERROR),
        sqlite_errorname=extended_code or code,
    )
    return error
