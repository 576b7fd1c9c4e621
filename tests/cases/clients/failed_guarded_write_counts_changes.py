"""With PHP's `SQLite3` and a temporary table, an INSERT that violates a deferred foreign key counts as a change.

The INSERT runs outside a transaction, and fails. `--control` creates no temporary table.
"""

from harness import BugFound, Case, Cluster, run_case
from support.c_library import build_library_environment, create_link_file
from support.driver_programs import run_program, write_file
from support.tenant import start_tenant

CASES = [Case(bug=528)]

PROGRAM = """<?php
$database = new SQLite3($argv[1]);
$database->exec('PRAGMA foreign_keys = ON; CREATE TABLE parent(id INTEGER PRIMARY KEY);
    CREATE TABLE child(parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)');
$database->exec($argv[2]);
$succeeded = @$database->exec('INSERT INTO child VALUES (1)');
echo json_encode(['succeeded' => $succeeded, 'changes' => $database->changes()]);
"""


def check_changes(cluster: Cluster, is_control: bool) -> str:
    link_path = create_link_file(cluster, start_tenant(cluster))
    command = ["php", write_file(cluster, "program.php", PROGRAM)]
    sql = "SELECT 1" if is_control else "CREATE TEMP TABLE report(id)"
    expected = run_program([*command, cluster.directory / "local.db", sql])
    actual = run_program([*command, link_path, sql], build_library_environment(cluster))
    if actual != expected:
        raise BugFound(f"expected {expected}, as on a file, got {actual}")
    return str(actual)


run_case(check_changes)
