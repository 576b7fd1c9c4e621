"""A migration of drizzle-kit must not fill a new column with that column's name.

Trigger: one schema change adds the columns `deletedAt` and `credit` and a CHECK constraint, and is applied with
`drizzle-kit generate` and `migrate`. The table rebuild selects "deletedAt" and "credit" from the old table, which
has neither. No fault is injected.
Expected: the new columns hold NULL and their default, or the migration fails and changes nothing, as it does
with the same client on a local file.
Control: the columns and the constraint are added in two migrations.
"""

import sqlite3

from harness import BugFound, Case, Cluster, Resources, run_case
from support.clients import create_tenant, start_cluster
from support.drizzle import apply_schema

CASES = [Case(bug=40)]

RESOURCES = Resources(cores=1)

COMMANDS = ["generate", "migrate"]
NEW_COLUMNS = "deletedAt: integer(), credit: integer().notNull().default(0)"
CONSTRAINT = ", (table) => [check('has_name', sql`${table.name} <> ''`)]"
INSERT_SQL = "INSERT INTO users VALUES (1, 'ann'), (2, 'bob')"


def build_schema(columns: str = "", constraint: str = "") -> str:
    return f"export const users = sqliteTable('users', {{ id: integer().primaryKey(), name: text(), {columns} }}{constraint});"


def run_migration_case(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    path = cluster.directory / "local.db"
    local_connection = sqlite3.connect(path, isolation_level=None)
    targets = {
        "file": (f"file:{path}", lambda sql: local_connection.execute(sql).fetchall()),
        "pagefill": (f"{server.url}/t/acme/", lambda sql: cluster.execute_sql("acme", sql, token=token)),
    }
    schemas = [build_schema(NEW_COLUMNS)] * is_control + [build_schema(NEW_COLUMNS, CONSTRAINT)]
    results = {}
    for name, (url, execute_sql) in targets.items():
        project_directory = cluster.directory / f"project-{name}"
        assert apply_schema(project_directory, url, token, build_schema(), COMMANDS)
        execute_sql(INSERT_SQL)
        has_succeeded = all(apply_schema(project_directory, url, token, schema, COMMANDS) for schema in schemas)
        results[name] = (has_succeeded, execute_sql("SELECT * FROM users"))
    valid_results = [(True, [(1, "ann", None, 0), (2, "bob", None, 0)]), (False, [(1, "ann"), (2, "bob")])]
    assert results["file"] in valid_results, results
    if results["pagefill"] not in valid_results:
        raise BugFound(f"expected NULL and 0 in the new columns, or a failed migration; got (success, rows) {results}")
    return str(results)


if __name__ == "__main__":
    run_case(run_migration_case)
