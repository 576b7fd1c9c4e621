"""`pagefill migrate` fills new columns with their own names when it applies a file of `drizzle-kit generate`.

Trigger: one schema change adds two columns and a CHECK constraint. The generated table rebuild selects the new
columns, in double quotes, from the old table. `drizzle-kit migrate` fails on the same file since the fix of bug 40.
Expected: the new columns hold NULL and their default, or the migration fails and changes nothing.
`--control` adds the columns and the constraint in two files.
"""

from harness import BugFound, Case, Cluster, Resources, run_case
from support.drizzle import apply_schema
from support.sql_tools import run_migrate
from support.tenant import start_tenant_server

CASES = [Case(bug=329)]

RESOURCES = Resources(cores=1)

NEW_COLUMNS = "deletedAt: integer(), credit: integer().notNull().default(0)"
CONSTRAINT = ", (table) => [check('has_name', sql`name <> ''`)]"


def check_migration(cluster: Cluster, is_control: bool) -> str:
    server = start_tenant_server(cluster)
    project_directory = cluster.directory / "project"

    def generate_file(columns: str = "", constraint: str = "") -> None:
        table = f"{{ id: integer().primaryKey(), name: text(), {columns} }}{constraint}"
        schema = f"export const accounts = sqliteTable('accounts', {table});"
        assert apply_schema(project_directory, f"{server.url}/t/app/", "unused", schema, ["generate"])

    generate_file()
    assert run_migrate(cluster, project_directory / "migrations").returncode == 0
    cluster.execute_sql("app", "INSERT INTO accounts VALUES (1, 'first')")
    if is_control:
        generate_file(NEW_COLUMNS)
    generate_file(NEW_COLUMNS, CONSTRAINT)
    result = run_migrate(cluster, project_directory / "migrations")
    rows = cluster.execute_sql("app", "SELECT * FROM accounts")
    expected_rows = [(1, "first", None, 0)] if result.returncode == 0 else [(1, "first")]
    if rows != expected_rows:
        raise BugFound(f"expected {expected_rows} after exit status {result.returncode}, got {rows}")
    return f"exit status {result.returncode}, rows {rows}"


run_case(check_migration)
