"""The part of `sqlite3`'s interface that Django uses, on one Hrana stream over HTTP."""

import base64
import http.client
import json
import math
import re
import sqlite3
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import islice
from typing import Any

Converter = Callable[[bytes], object]
Json = dict[str, Any]
Parameters = Sequence[object] | Mapping[str, object] | None
Row = tuple[object, ...]

COMMENT_PATTERN = re.compile(r"--[^\n]*|/\*.*?(?:\*/|\Z)", re.DOTALL)
# Captures the named placeholders outside comments, strings and quoted names.
PLACEHOLDER_PATTERN = re.compile(
    COMMENT_PATTERN.pattern + r"""|'[^']*'|"[^"]*"|`[^`]*`|\[[^]]*]|([:@$]\w+)""", re.DOTALL
)
# Matches every statement, without its comments, that may change a setting or create a temporary
# object.
STATE_PATTERN = re.compile(
    r"""[\s;]* (
        CREATE \s+ TEMP(ORARY)?\b
        | CREATE \b [\w\s]* ["'`\[]? \bTEMP ["'`\]]? \s* \.
        | (EXPLAIN \b [\w\s]*)?
          PRAGMA \b (?!\s+ (\w+(info|list|check) | user_version | application_id)\b) .* [=(]
    )""",
    re.IGNORECASE | re.DOTALL | re.VERBOSE,
)
ROLLBACK_PATTERN = re.compile(r"\s*ROLLBACK(\s+TRANSACTION)?[\s;]*", re.IGNORECASE)
KEYWORD_PATTERN = re.compile(r"[\s;]*(\w*)")
# Inside a transaction these would fail, or do nothing as `PRAGMA foreign_keys` does.
NO_IMPLICIT_BEGIN_KEYWORDS = {"BEGIN", "PRAGMA", "VACUUM"}
# Django's schema editor changes this one setting, so a new stream repeats its last change.
FOREIGN_KEYS_PATTERN = re.compile(r"PRAGMA foreign_keys = (ON|OFF)")
# By default, the server itself rolls back a transaction that has been idle this long.
CLOSE_TIMEOUT_SECONDS = 5


def encode_value(value: object) -> Json:
    # Django registers its adapters for dates and decimals with `sqlite3`.
    match sqlite3.adapt(value, sqlite3.PrepareProtocol, value):
        case None:
            return {"type": "null"}
        case int(number):
            # The server would refuse the whole request, which loses the transaction.
            if not -(2**63) <= number < 2**63:
                raise OverflowError(f"the parameter {number} exceeds SQLite's 64-bit INTEGER")
            return {"type": "integer", "value": str(int(number))}
        case float(number) if math.isfinite(number):
            return {"type": "float", "value": number}
        case str(text):
            return {"type": "text", "value": text}
        case bytes() | bytearray() | memoryview() as data:
            return {"type": "blob", "base64": base64.b64encode(data).decode()}
    raise sqlite3.DataError(f"cannot bind the parameter {value!r}")


def decode_value(value: Json) -> object:
    match value["type"]:
        case "integer":
            return int(value["value"])
        case "float":
            return float(value["value"])
        case "blob":
            return base64.b64decode(value["base64"] + "==")
    return value.get("value")


def get_converter(column: Json) -> Converter | None:
    """Follows `sqlite3` with PARSE_COLNAMES and PARSE_DECLTYPES, which Django sets."""
    type_names = re.findall(r"\[([^][]*)]", column["name"])[:1]
    type_names.append(re.split(r"[ (]", column.get("decltype") or "")[0])
    return next(filter(None, (sqlite3.converters.get(name.upper()) for name in type_names)), None)


def convert_value(value: object, converter: Converter | None) -> object:
    if converter is None or value is None:
        return value
    data = value if isinstance(value, bytes) else str(value).encode()
    return converter(data) if data else None


def parse_keyword(sql: str) -> str:
    """Returns the first word of `sql` in upper case."""
    match = KEYWORD_PATTERN.match(COMMENT_PATTERN.sub(" ", sql))
    return match[1].upper() if match else ""


def describe_http_error(status: int, body: bytes) -> str:
    """Any other body than the server's error is a proxy's, whose request may have run."""
    description = f"HTTP {status}: {body.decode(errors='replace')}"
    with suppress(ValueError):
        match json.loads(body):
            case {"code": str(), "message": str()}:
                return description
    return f"OUTCOME_UNKNOWN: {description}"


class Connection:
    """Sends each statement at once. After a failed request, a transaction can only roll back."""

    def __init__(
        self, url: str, token: str, timeout_seconds: float, init_commands: list[str]
    ) -> None:
        self.url = f"{url.rstrip('/')}/v3/pipeline"
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.timeout_seconds = timeout_seconds
        self.baton: str | None = None
        # Outlives a failed request. It still closes the stream if that request has not run.
        self.last_baton: str | None = None
        self.is_closed = False
        self.in_transaction = False
        # Whether the last statement has failed, which may have aborted its transaction.
        self.needs_probe = False
        # The error of the last statement, if that was the probe of `has_lost_transaction`.
        self.probe_error: str | None = None
        # Whether a SAVEPOINT began the open transaction, so that a RELEASE may commit it.
        self.is_savepoint_transaction = False
        # The error of the open transaction's last statement, if that was a commit.
        self.commit_error: str | None = None
        self.init_commands = init_commands
        self.foreign_keys_commands: list[str] = []
        # Whether the stream may have state that those commands do not restore.
        self.has_later_state = False
        self._isolation_level: str | None = None

    @property
    def isolation_level(self) -> str | None:
        """As in `sqlite3`, setting None commits, and any other value turns autocommit off."""
        return self._isolation_level

    @isolation_level.setter
    def isolation_level(self, level: str | None) -> None:
        self._isolation_level = level
        # A second error would replace the exception that the failed commit has raised.
        if level is None and not (self.commit_error and self.has_lost_transaction()):
            self.commit()

    def send_requests(self, requests: list[Json], timeout_seconds: float) -> list[Json]:
        """Leaves no baton. The caller restores `last_baton` once it has recorded the results."""
        baton, self.baton = self.baton, None
        body = json.dumps({"baton": baton, "requests": requests}).encode()
        request = urllib.request.Request(self.url, body, self.headers)
        try:
            try:
                with urllib.request.urlopen(request, timeout=timeout_seconds) as response:
                    pipeline = json.load(response)
            except urllib.error.HTTPError as error:
                message = describe_http_error(error.code, error.read())
                raise sqlite3.OperationalError(message) from error
        except (OSError, http.client.HTTPException, ValueError) as error:
            message = f"OUTCOME_UNKNOWN: no valid response from {self.url}: {error!r}"
            raise sqlite3.OperationalError(message) from error
        self.last_baton = pipeline["baton"]
        return list(pipeline["results"])

    def is_usable(self) -> bool:
        return self.baton is not None or not self.has_later_state

    def has_lost_transaction(self) -> bool:
        """Asks the server after a failed statement, whose error code does not reveal an abort."""
        if self.in_transaction and self.baton is not None and self.needs_probe:
            self.probe_transaction()
        return self.in_transaction and (self.baton is None or self.probe_error is not None)

    def probe_transaction(self) -> None:
        """The server refuses every query in a transaction that it has rolled back."""
        try:
            self.send_statement({"sql": "SELECT 1"})
        except sqlite3.Error as error:
            self.needs_probe, self.probe_error = False, str(error)
        except BaseException:
            # Turning autocommit on must neither commit nor replace this exception.
            self.baton = None
            self.commit_error = self.commit_error or "TRANSACTION_ABORTED: a query was interrupted"
            raise

    def open_stream(self) -> None:
        if not self.is_usable():
            raise sqlite3.OperationalError(
                "STREAM_EXPIRED: the connection has lost its pragmas or temporary objects; close it"
            )
        try:
            for command in self.init_commands + self.foreign_keys_commands:
                self.send_statement({"sql": command})
        except BaseException:
            self.baton = None
            raise

    def run_statement(self, statement: Json) -> Json:
        if self.is_closed:
            raise sqlite3.ProgrammingError("cannot run a statement on a closed connection")
        sql = COMMENT_PATTERN.sub(" ", statement["sql"])
        keyword = parse_keyword(sql)
        if not self.in_transaction:
            self.is_savepoint_transaction = keyword == "SAVEPOINT"
        is_commit = self.in_transaction and (
            keyword in ("COMMIT", "END") or (keyword == "RELEASE" and self.is_savepoint_transaction)
        )
        if self.in_transaction and self.baton is None:
            if ROLLBACK_PATTERN.fullmatch(sql):
                self.close_stream()
                return {"cols": [], "rows": [], "affected_row_count": 0}
            message = self.commit_error or "TRANSACTION_ABORTED: an earlier request failed"
            if is_commit:
                self.commit_error = message
            raise sqlite3.OperationalError(f"{message}; roll the transaction back")
        if is_commit and self.probe_error:
            # The transaction was reported as lost, even if the probe has failed for another reason.
            self.commit_error = f"TRANSACTION_ABORTED: a query failed with {self.probe_error}"
            raise sqlite3.OperationalError(self.commit_error)
        try:
            if self.baton is None:
                self.open_stream()
            self.commit_error = None
            result = self.send_commit(statement) if is_commit else self.send_statement(statement)
        except BaseException:
            if statement["sql"] == "PRAGMA foreign_keys = ON" and not self.in_transaction:
                # Django does not repeat this statement, so the next stream runs it.
                self.baton, self.foreign_keys_commands = None, [statement["sql"]]
            raise
        if not FOREIGN_KEYS_PATTERN.fullmatch(statement["sql"]):
            self.has_later_state |= bool(STATE_PATTERN.match(sql))
        elif not self.in_transaction:
            self.foreign_keys_commands = [statement["sql"]]
        return result

    def send_commit(self, statement: Json) -> Json:
        # This stays if another exception, such as a signal handler's, interrupts the request.
        self.commit_error = "OUTCOME_UNKNOWN: the commit was interrupted"
        try:
            return self.send_statement(statement)
        except sqlite3.Error as error:
            self.commit_error = str(error)
            raise

    def send_statement(self, statement: Json) -> Json:
        result, state = self.send_requests(
            [{"type": "execute", "stmt": statement}, {"type": "get_autocommit"}],
            self.timeout_seconds,
        )
        error = result.get("error") or state.get("error")
        self.needs_probe, self.probe_error = error is not None, None
        if error:
            # Only the application ends a transaction that an error has rolled back.
            if self.in_transaction != state.get("response", {}).get("is_autocommit", True):
                self.baton = self.last_baton
            is_constraint = error["code"] == "SQLITE_CONSTRAINT"
            error_class = sqlite3.IntegrityError if is_constraint else sqlite3.OperationalError
            raise error_class(f"{error['code']}: {error['message']}")
        self.in_transaction = not state["response"]["is_autocommit"]
        self.baton = self.last_baton
        return dict(result["response"]["result"])

    def cursor(self, factory: object = None) -> "Cursor":
        """Django passes a `factory` for the cursors that take its own placeholders."""
        return Cursor(self) if factory is None else FormatCursor(self)

    def commit(self) -> None:
        if self.in_transaction or self.is_closed:
            self.run_statement({"sql": "COMMIT"})

    def rollback(self) -> None:
        if self.in_transaction:
            try:
                with suppress(sqlite3.Error):
                    self.run_statement({"sql": "ROLLBACK"})
            finally:
                if self.in_transaction:
                    self.close_stream()

    def close(self) -> None:
        self.is_closed = True
        self.close_stream()

    def close_stream(self) -> None:
        """The server rolls back a stream that it cannot be told to close once that is idle."""
        self.in_transaction = False
        self.baton, self.last_baton = self.last_baton, None
        if self.baton is not None:
            timeout_seconds = min(self.timeout_seconds, CLOSE_TIMEOUT_SECONDS)
            with suppress(sqlite3.Error):
                self.send_requests([{"type": "close"}], timeout_seconds)


class Cursor:
    """Takes SQLite's placeholders, such as `?` and `:name`."""

    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.rows: Iterator[Row] = iter(())
        self.description: list[Row] | None = None
        self.rowcount = -1
        self.lastrowid: int | None = None

    def execute(self, sql: str, parameters: Parameters = None) -> "Cursor":
        self.rows, self.description, self.rowcount = iter(()), None, -1
        statement: Json = {"sql": sql}
        if isinstance(parameters, Mapping):
            statement["named_args"] = [
                {"name": name, "value": encode_value(parameters[name[1:]])}
                for name in set(PLACEHOLDER_PATTERN.findall(sql))
                if name[1:] in parameters
            ]
        elif parameters is not None:
            statement["args"] = [encode_value(value) for value in parameters]
        connection = self.connection
        needs_begin = connection.isolation_level is not None and not connection.in_transaction
        if needs_begin and parse_keyword(sql) not in NO_IMPLICIT_BEGIN_KEYWORDS:
            connection.run_statement({"sql": "BEGIN"})
        result = connection.run_statement(statement)
        converters = [get_converter(column) for column in result["cols"]]
        self.rows = (
            tuple(map(convert_value, map(decode_value, row), converters)) for row in result["rows"]
        )
        names = [re.split(r" ?\[", column["name"])[0] for column in result["cols"]]
        self.description = [(name, *[None] * 6) for name in names] or None
        self.rowcount = result["affected_row_count"]
        self.lastrowid = int(result.get("last_insert_rowid") or 0)
        return self

    def executemany(self, sql: str, parameter_sets: Iterable[Parameters]) -> "Cursor":
        self.rowcount = sum(self.execute(sql, parameters).rowcount for parameters in parameter_sets)
        return self

    def fetchone(self) -> Row | None:
        return next(self.rows, None)

    def fetchmany(self, size: int = 1) -> list[Row]:
        return list(islice(self.rows, size))

    def fetchall(self) -> list[Row]:
        return list(self.rows)

    def __iter__(self) -> Iterator[Row]:
        return self.rows

    def close(self) -> None:
        self.rows = iter(())


class FormatCursor(Cursor):
    """Takes Django's placeholders, `%s` and `%(name)s`."""

    def execute(self, sql: str, parameters: Parameters = None) -> Cursor:
        if isinstance(parameters, Mapping):
            sql %= {name: f":{name}" for name in parameters}
        elif parameters is not None:
            # Other percent signs stay, as in Django's own SQLite backend.
            sql = "%".join(part.replace("%s", "?") for part in sql.split("%%"))
        return super().execute(sql, parameters)
