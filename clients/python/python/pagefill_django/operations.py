"""Date lookups and `flush` in plain SQL, since a server lacks the functions that Django gives SQLite."""

import sqlite3
from collections.abc import Sequence
from contextlib import closing

from django.db import NotSupportedError
from django.db.backends.sqlite3 import operations

Parameters = Sequence[object]
Expression = tuple[str, Parameters]

# Django ignores a stored UTC offset, which SQLite would apply, and SQLite would round a fraction.
WHOLE_SECONDS = "substr({0}, 1, instr({0} || ':', ':') + 5)"
# As in `time.isoformat()`, a fraction has six digits or is absent. `Now()` stores three.
FRACTION = (
    "replace(substr(printf('%.6f', '0' || substr({0}, instr({0} || ':', ':') + 6, 7)), 2),"
    " '.000000', '')"
)
EXTRACTIONS = {
    "year": "strftime('%Y', {0})",
    "iso_year": "strftime('%G', {0})",
    "quarter": "(strftime('%m', {0}) + 2) / 3",
    "month": "strftime('%m', {0})",
    "week": "strftime('%V', {0})",
    "week_day": "strftime('%w', {0}) + 1",
    "iso_week_day": "strftime('%u', {0})",
    "day": "strftime('%d', {0})",
    "hour": "strftime('%H', {0})",
    "minute": "strftime('%M', {0})",
    "second": "strftime('%S', {0})",
}
TRUNCATIONS = {
    "year": "datetime({0}, 'start of year')",
    "quarter": "datetime({0}, 'start of month', -((strftime('%m', {0}) - 1) % 3) || ' months')",
    "month": "datetime({0}, 'start of month')",
    "week": "datetime({0}, 'start of day', '-6 days', 'weekday 1')",
    "day": "datetime({0}, 'start of day')",
    "hour": "strftime('%Y-%m-%d %H:00:00', {0})",
    "minute": "strftime('%Y-%m-%d %H:%M:00', {0})",
    "second": "datetime({0})",
}
DEPENDENT_TABLES_SQL = """
    WITH dependents (name) AS (
        SELECT %s
        UNION
        SELECT child.name
        FROM dependents, sqlite_master AS child, pragma_foreign_key_list(child.name) AS reference
        WHERE reference."table" = dependents.name COLLATE NOCASE
    )
    SELECT name FROM dependents
"""


class DatabaseOperations(operations.DatabaseOperations):  # type: ignore[misc]
    def format_expression(
        self, template: str, sql: str, params: Parameters, tzname: str | None
    ) -> Expression:
        if tzname not in (None, self.connection.timezone_name):
            raise NotSupportedError(
                f"the database cannot convert from {self.connection.timezone_name} to {tzname};"
                " filter by a range of datetimes instead"
            )
        return template.replace("%", "%%").format(sql), tuple(params) * template.count("{0}")

    def format_lookup(
        self, template: str, sql: str, params: Parameters, tzname: str | None
    ) -> Expression:
        return self.format_expression(template.format(WHOLE_SECONDS), sql, params, tzname)

    def datetime_extract_sql(
        self, lookup_type: str, sql: str, params: Parameters, tzname: str | None = None
    ) -> Expression:
        template = f"CAST({EXTRACTIONS[lookup_type.lower()]} AS INTEGER)"
        return self.format_lookup(template, sql, params, tzname)

    date_extract_sql = time_extract_sql = datetime_extract_sql

    def datetime_trunc_sql(
        self, lookup_type: str, sql: str, params: Parameters, tzname: str | None
    ) -> Expression:
        return self.format_lookup(TRUNCATIONS[lookup_type.lower()], sql, params, tzname)

    def date_trunc_sql(
        self, lookup_type: str, sql: str, params: Parameters, tzname: str | None = None
    ) -> Expression:
        return self.format_lookup(f"date({TRUNCATIONS[lookup_type.lower()]})", sql, params, tzname)

    def time_trunc_sql(
        self, lookup_type: str, sql: str, params: Parameters, tzname: str | None = None
    ) -> Expression:
        return self.format_lookup(f"time({TRUNCATIONS[lookup_type.lower()]})", sql, params, tzname)

    def datetime_cast_date_sql(
        self, sql: str, params: Parameters, tzname: str | None
    ) -> Expression:
        return self.format_lookup("date({0})", sql, params, tzname)

    def datetime_cast_time_sql(
        self, sql: str, params: Parameters, tzname: str | None
    ) -> Expression:
        return self.format_expression(f"(time({WHOLE_SECONDS}) || {FRACTION})", sql, params, tzname)

    def _quote_params_for_last_executed_query(self, params: Parameters) -> tuple[str, ...]:
        """Django would send a query to the server for each one that it logs."""
        with closing(sqlite3.connect(":memory:")) as local:
            return tuple(
                local.execute("SELECT quote(?)", [value]).fetchone()[0] for value in params
            )

    def _references_graph(self, table_name: str) -> list[str]:
        """Returns `table_name` and the tables that depend on it. Django's query needs REGEXP."""
        with self.connection.cursor() as cursor:
            return [name for (name,) in cursor.execute(DEPENDENT_TABLES_SQL, [table_name])]
