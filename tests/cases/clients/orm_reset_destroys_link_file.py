"""Eloquent's `dropAllTables()` succeeds, drops no table, and empties the `.pagefill` file with the URL and the token.

`migrate:fresh`, `db:wipe` and `RefreshDatabase` call it. With `--active-record`, the task behind `db:drop` and `db:reset`
deletes the file and reports "Dropped database". `--control` uses a local database.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import ELOQUENT_PRELUDE, build_library_environment, create_link_file
from support.driver_programs import run_program
from support.tenant import start_tenant

CASES = [
    Case(bug=340, expected_failure="the tenant still has"),
    Case(bug=340, flags="--active-record", expected_failure="the tenant still has"),
]

PHP_PROGRAM = (
    ELOQUENT_PRELUDE
    + """
$database->statement('CREATE TABLE orders (id)');
try {
    $database->getSchemaBuilder()->dropAllTables();
    echo json_encode(true);
} catch (Throwable $error) {
    echo json_encode(false);
}
"""
)
RUBY_PROGRAM = """
require "active_record"
configuration = { adapter: "sqlite3", database: ARGV[0] }
ActiveRecord::Base.establish_connection(configuration)
ActiveRecord::Base.connection.execute("CREATE TABLE orders (id)")
ActiveRecord::Tasks::DatabaseTasks.root = "/"
ActiveRecord::Tasks::DatabaseTasks.env = "test"
puts((ActiveRecord::Tasks::DatabaseTasks.drop(configuration); true)) rescue puts false
"""


def check_reset(cluster: Cluster, is_control: bool) -> str:
    url = start_tenant(cluster)
    link_path, file_path = create_link_file(cluster, url), cluster.directory / "local.db"
    file_path.touch()
    command = ["ruby", "-e", RUBY_PROGRAM] if "--active-record" in sys.argv else ["php", "-r", PHP_PROGRAM]
    has_succeeded = run_program([*command, file_path if is_control else link_path], build_library_environment(cluster))
    tables = cluster.execute_sql("app", "SELECT name FROM sqlite_schema")
    contents = link_path.read_text() if link_path.exists() else None
    if (has_succeeded and tables) or contents != url:
        raise BugFound(f"success: {has_succeeded}; the tenant still has {tables}, and the link file holds {contents!r}")
    return "the reset works or fails"


run_case(check_reset)
