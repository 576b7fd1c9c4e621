"""The part of `sqlite3`'s interface that Django uses, on one Hrana stream over HTTP."""

import base64
import http.client
import json
import math
import sqlite3
import urllib.error
import urllib.request
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import islice
from typing import Any

Json = dict[str, Any]
Parameters = Sequence[object] | Mapping[str, object] | None
Row = tuple[object, ...]


def encode_value(value: object) -> Json:
    # Django registers its adapters for dates and decimals with `sqlite3`.
    match sqlite3.adapt(value, sqlite3.PrepareProtocol, value):
        case None:
            return {"type": "null"}
        case int(number):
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


class Connection:
    """Sends each statement at once. After a failed request, a transaction can only roll back."""

    def __init__(self, url: str, token: str, timeout_seconds: float) -> None:
        self.url = f"{url.rstrip('/')}/v3/pipeline"
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.timeout_seconds = timeout_seconds
        self.baton: str | None = None
        self.in_transaction = False
        # As in `sqlite3`, any other value than None turns autocommit off.
        self.isolation_level: str | None = None

    def send_requests(self, *requests: Json) -> list[Json]:
        """Leaves no baton unless a whole response arrives, whatever interrupts the request."""
        baton, self.baton = self.baton, None
        body = json.dumps({"baton": baton, "requests": requests}).encode()
        request = urllib.request.Request(self.url, body, self.headers)
        try:
            try:
                with urllib.request.urlopen(request, timeout=self.timeout_seconds) as response:
                    pipeline = json.load(response)
            except urllib.error.HTTPError as error:
                text = error.read().decode(errors="replace")
                raise sqlite3.OperationalError(f"HTTP {error.code}: {text}") from error
        except (OSError, http.client.HTTPException, ValueError) as error:
            message = f"OUTCOME_UNKNOWN: no valid response from {self.url}: {error!r}"
            raise sqlite3.OperationalError(message) from error
        self.baton = pipeline["baton"]
        return list(pipeline["results"])

    def run_statement(self, statement: Json) -> Json:
        if self.in_transaction and self.baton is None:
            message = "TRANSACTION_ABORTED: an earlier request failed; roll the transaction back"
            raise sqlite3.OperationalError(message)
        result, state = self.send_requests(
            {"type": "execute", "stmt": statement}, {"type": "get_autocommit"}
        )
        if error := result.get("error") or state.get("error"):
            # Only the application ends a transaction that an error has rolled back.
            if state.get("response", {}).get("is_autocommit", True) and self.in_transaction:
                self.baton = None
            is_constraint = error["code"] == "SQLITE_CONSTRAINT"
            error_class = sqlite3.IntegrityError if is_constraint else sqlite3.OperationalError
            raise error_class(f"{error['code']}: {error['message']}")
        self.in_transaction = not state["response"]["is_autocommit"]
        return dict(result["response"]["result"])

    def cursor(self, factory: object = None) -> "Cursor":
        return Cursor(self)

    def commit(self) -> None:
        if self.in_transaction:
            self.run_statement({"sql": "COMMIT"})

    def rollback(self) -> None:
        if self.in_transaction:
            try:
                self.run_statement({"sql": "ROLLBACK"})
            except sqlite3.Error:
                self.close()

    def close(self) -> None:
        """The server rolls back a stream that it cannot be told to close once that is idle."""
        self.in_transaction = False
        if self.baton is not None:
            with suppress(sqlite3.Error):
                self.send_requests({"type": "close"})
        self.baton = None


class Cursor:
    """Takes Django's placeholders, `%s` and `%(name)s`."""

    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.rows: Iterator[Row] = iter(())
        self.description: list[Row] | None = None
        self.rowcount = -1
        self.lastrowid: int | None = None

    def execute(self, sql: str, parameters: Parameters = None) -> "Cursor":
        statement: Json = {"sql": sql}
        if isinstance(parameters, Mapping):
            statement["sql"] = sql % {name: f":{name}" for name in parameters}
            statement["named_args"] = [
                {"name": f":{name}", "value": encode_value(value)}
                for name, value in parameters.items()
                if f"%({name})s" in sql
            ]
        elif parameters is not None:
            # Other percent signs stay, as in Django's own SQLite backend.
            statement["sql"] = "%".join(part.replace("%s", "?") for part in sql.split("%%"))
            statement["args"] = [encode_value(value) for value in parameters]
        connection = self.connection
        if connection.isolation_level is not None and not connection.in_transaction:
            connection.run_statement({"sql": "BEGIN"})
        result = connection.run_statement(statement)
        self.rows = (tuple(map(decode_value, row)) for row in result["rows"])
        self.description = [(column["name"], *[None] * 6) for column in result["cols"]] or None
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
