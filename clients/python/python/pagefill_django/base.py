"""Django's SQLite backend, connected to a tenant in place of a file."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import pagefill
from django.core.exceptions import ImproperlyConfigured
from django.db import Error
from django.db.backends.sqlite3 import base, features, schema
from django.db.models.lookups import Regex
from django.utils.asyncio import async_unsafe

from .connection import Connection, FormatCursor
from .creation import DatabaseCreation
from .operations import DatabaseOperations
from .regex import compile_lookup

OPTION_NAMES = {"ca_file", "init_command", "seeds_only", "timeout", "transaction_mode"}

Regex.as_sqlite = compile_lookup


class DatabaseFeatures(features.DatabaseFeatures):  # type: ignore[misc]
    # Django detects this with a query, and would cache a failed request as False.
    supports_json_field = True
    # Django derives these from the version of Python's own SQLite.
    can_alter_table_drop_column = True
    can_return_columns_from_insert = True
    supports_regex_backreferencing = False


class DatabaseSchemaEditor(schema.DatabaseSchemaEditor):  # type: ignore[misc]
    """Django's own editor leaves foreign keys off if its BEGIN or COMMIT fails."""

    def __enter__(self) -> object:
        with self.connection.enable_constraints_on_error():
            return super().__enter__()

    def __exit__(self, *exception_info: object) -> None:
        with self.connection.enable_constraints_on_error():
            try:
                super().__exit__(*exception_info)
            except BaseException as error:
                # Django stays in its `atomic()` if the foreign key check or deferred SQL raises.
                if self.atomic_migration and self.atomic in self.connection.atomic_blocks:
                    self.atomic.__exit__(type(error), error, error.__traceback__)
                raise


class DatabaseWrapper(base.DatabaseWrapper):  # type: ignore[misc]
    display_name = "pagefill"
    Database = pagefill
    creation_class = DatabaseCreation
    features_class = DatabaseFeatures
    SchemaEditorClass = DatabaseSchemaEditor
    ops_class = DatabaseOperations
    is_marked_for_rollback = False
    # Whether the application itself has set that mark, with `set_rollback(True)`.
    is_rollback_requested = False

    def has_lost_transaction(self) -> bool:
        return self.connection is not None and bool(self.connection.has_lost_transaction)

    @property
    def needs_rollback(self) -> bool:
        """False as the outermost `atomic()` of a lost transaction ends, so that its commit raises.

        Django sets this when it cannot roll back to a savepoint, and would end the block silently.
        """
        if not self.is_marked_for_rollback or self.in_atomic_block or self.is_rollback_requested:
            return self.is_marked_for_rollback
        return not self.has_lost_transaction()

    @needs_rollback.setter
    def needs_rollback(self, is_marked: bool) -> None:
        self.is_marked_for_rollback = is_marked
        self.is_rollback_requested = self.is_rollback_requested and is_marked

    def set_rollback(self, rollback: bool) -> None:
        super().set_rollback(rollback)
        self.is_rollback_requested = rollback

    def _set_autocommit(self, autocommit: bool) -> None:
        """Turning autocommit on ends a lost transaction, even as it raises the commit's error."""
        if not autocommit:
            super()._set_autocommit(autocommit)
            return
        try:
            with self.wrap_database_errors:
                self.connection.enable_autocommit()
        finally:
            if self.has_lost_transaction():
                self.autocommit = True
                self.rollback()

    @contextmanager
    def enable_constraints_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            with suppress(Error):
                self.enable_constraint_checking()
            raise

    def disable_constraint_checking(self) -> bool:
        """Django reads the setting after it has changed it, which is a second request."""
        with self.enable_constraints_on_error():
            return bool(super().disable_constraint_checking())

    def enable_constraint_checking(self) -> None:
        try:
            super().enable_constraint_checking()
        except BaseException:
            if self.connection is not None:
                self.connection.needs_foreign_keys = True
            raise

    def get_connection_params(self) -> dict[str, Any]:
        params = super().get_connection_params()
        url = str(params["database"])
        if not url.startswith(("http://", "https://")):
            raise ImproperlyConfigured(f"NAME must be an http:// or https:// URL, not {url!r}")
        if unknown_names := self.settings_dict["OPTIONS"].keys() - OPTION_NAMES:
            raise ImproperlyConfigured(
                f"unknown OPTIONS {sorted(unknown_names)}; expected {sorted(OPTION_NAMES)}"
            )
        del params["database"], params["uri"]
        return {"url": url, "token": self.settings_dict.get("AUTH_TOKEN"), **params}

    @async_unsafe  # type: ignore[untyped-decorator]
    def get_new_connection(self, conn_params: dict[str, Any]) -> Connection:
        """Foreign keys are on by default, so this sends only `init_command`."""
        connection = Connection(**conn_params)
        for command in filter(str.strip, self.init_commands):
            connection.execute(command)
        return connection

    def create_cursor(self, name: str | None = None) -> FormatCursor:
        return FormatCursor(self.connection)

    def is_in_memory_db(self) -> bool:
        return False

    def is_usable(self) -> bool:
        """The driver reconnects by itself, unless it has lost temporary objects."""
        return self.connection.is_usable and not self.has_lost_transaction()
