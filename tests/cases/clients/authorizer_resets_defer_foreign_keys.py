"""PHP's `SQLite3`, which always sets an authorizer, loses `PRAGMA defer_foreign_keys` before a script's `BEGIN`.

The script inserts a child before its parent, which a file accepts. `--control` uses PDO, which sets no authorizer.
"""

from harness import BugFound, Case, Cluster, run_case
from support.c_library import build_library_environment, create_link_file
from support.driver_programs import run_program, write_file
from support.tenant import start_tenant

CASES = [Case(bug=522)]

PROGRAM = """<?php
$database = $argv[2] == 'PDO' ? new PDO("sqlite:$argv[1]") : new SQLite3($argv[1]);
if ($database instanceof SQLite3) $database->enableExceptions(true);
$database->exec('PRAGMA foreign_keys = ON');
$database->exec('CREATE TABLE parent(id INTEGER PRIMARY KEY); CREATE TABLE child(parent_id REFERENCES parent)');
try {
    $database->exec('PRAGMA defer_foreign_keys = ON;
        BEGIN; INSERT INTO child VALUES (1); INSERT INTO parent VALUES (1); COMMIT');
    echo json_encode('committed');
} catch (Exception $error) {
    echo json_encode($error->getMessage());
}
"""


def check_script(cluster: Cluster, is_control: bool) -> str:
    link_path = create_link_file(cluster, start_tenant(cluster))
    command, class_name = ["php", write_file(cluster, "program.php", PROGRAM)], "PDO" if is_control else "SQLite3"
    expected = run_program([*command, cluster.directory / "local.db", class_name])
    actual = run_program([*command, link_path, class_name], build_library_environment(cluster))
    if actual != expected:
        raise BugFound(f"expected {expected!r}, as on a file, got {actual!r}")
    return actual


run_case(check_script)
