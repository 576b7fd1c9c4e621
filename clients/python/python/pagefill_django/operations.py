"""The operations for which Django would send needless or slow queries."""

import sqlite3
from collections.abc import Sequence
from contextlib import closing

from django.db.backends.sqlite3 import operations

Parameters = Sequence[object]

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
    def _quote_params_for_last_executed_query(self, params: Parameters) -> tuple[str, ...]:
        """Django would send a query to the server for each one that it logs."""
        with closing(sqlite3.connect(":memory:")) as local:
            return tuple(
                local.execute("SELECT quote(?)", [value]).fetchone()[0] for value in params
            )

    def _references_graph(self, table_name: str) -> list[str]:
        """Returns `table_name` and the tables that depend on it. Django's query is quadratic."""
        with self.connection.cursor() as cursor:
            return [name for (name,) in cursor.execute(DEPENDENT_TABLES_SQL, [table_name])]
