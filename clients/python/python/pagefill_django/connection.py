"""The driver's connection and cursors, adapted to Django's placeholders and transactions."""

import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from itertools import chain, islice
from typing import Any

import pagefill
from django.db.backends.sqlite3.base import SQLiteCursorWrapper
from pagefill._errors import create_error

# Inside a transaction these would fail, or do nothing as `PRAGMA foreign_keys` does.
NO_IMPLICIT_BEGIN_PATTERN = re.compile(
    r"(?:[\s;]|--[^\n]*\n|/\*(?:[^*]|\*(?!/))*\*/)*(?:BEGIN|PRAGMA|VACUUM)\b", re.IGNORECASE
)
ROLLBACK_PATTERN = re.compile(r"\s*ROLLBACK(\s+TRANSACTION)?[\s;]*", re.IGNORECASE)


class Connection(pagefill.Connection):
    """Also treats a transaction as lost if a statement's error has rolled it back.

    After `INSERT OR ROLLBACK` or `RAISE(ROLLBACK)`, the rest of an `atomic()` would otherwise run
    in autocommit mode, and the block would end without an error.
    """

    rollback_cause: pagefill.Error | None = None
    has_commit_reported_loss = False
    # Whether a `PRAGMA foreign_keys = ON` has failed, which Django does not repeat.
    needs_foreign_keys = False

    @property
    def has_lost_transaction(self) -> bool:
        return self.rollback_cause is not None or super().has_lost_transaction

    def check_transaction(self) -> None:
        if self.rollback_cause is not None:
            message = f"the error {str(self.rollback_cause)!r} has rolled the transaction back"
            raise create_error("TRANSACTION_ABORTED", message, None, None, False)

    def commit(self) -> None:
        try:
            self.check_transaction()
            super().commit()
        finally:
            self.has_commit_reported_loss = self.has_lost_transaction

    def rollback(self) -> None:
        self.rollback_cause, self.has_commit_reported_loss = None, False
        super().rollback()

    def enable_autocommit(self) -> None:
        """As in `sqlite3`, this commits, and takes effect even if that fails."""
        self._isolation_level = None
        # A second error would replace the exception that the failed commit has raised.
        if not self.has_commit_reported_loss:
            self.commit()

    @contextmanager
    def guard_statement(self, sql: str) -> Iterator[None]:
        self.check_transaction()
        if self.needs_foreign_keys and not self.in_transaction:
            self.execute("PRAGMA foreign_keys = ON")
            self.needs_foreign_keys = False
        needs_begin = self.isolation_level is not None and not self.in_transaction
        if needs_begin and not NO_IMPLICIT_BEGIN_PATTERN.match(sql):
            self.execute("BEGIN")
        was_in_transaction = self.in_transaction
        try:
            yield
        except pagefill.IntegrityError as error:
            if was_in_transaction and not self.in_transaction:
                self.rollback_cause = error
            raise


class FormatCursor(pagefill.Cursor):
    """Takes Django's placeholders, `%s` and `%(name)s`."""

    connection: Connection
    translate_query: Callable[..., str] = SQLiteCursorWrapper.convert_query

    def convert_query(self, query: str, params: object) -> str:
        names = list(params) if isinstance(params, Mapping) else None
        return self.translate_query(query, param_names=names)

    def execute(self, query: str, params: Any = None) -> "FormatCursor":
        if self.connection.has_lost_transaction and ROLLBACK_PATTERN.fullmatch(query):
            self.connection.rollback()
            return self
        with self.connection.guard_statement(query):
            if params is None:
                return super().execute(query)
            return super().execute(self.convert_query(query, params), params)

    def executemany(
        self, query: str, param_list: Iterable[Any], *, returning: bool = False
    ) -> "FormatCursor":
        iterator = iter(param_list)
        first_sets = list(islice(iterator, 1))
        query = self.convert_query(query, first_sets and first_sets[0])
        with self.connection.guard_statement(query):
            return super().executemany(query, chain(first_sets, iterator), returning=returning)
