"""PHP's `SQLite3` class fails statements that the tenant accepts, although the program sets no authorizer.

By default, every INSERT into the content table of an FTS4 index fails with "no such table". `--alter` runs the
manual's ALTER COLUMN, `--read-only` its BEGIN READONLY, `--dump` loads a tenant's dump after ANALYZE, and `--sequence`
empties `sqlite_sequence` after its last table is dropped. `--control` uses PDO, which sets no authorizer of its own.
`--open-basedir` runs the default variant in PDO with that setting, under which it sets one.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import build_library_environment, create_link_file
from support.driver_programs import run_program
from support.sql_tools import run_shell
from support.tenant import start_tenant

CASES = [
    Case(bug=443),
    Case(bug=443, flags="--alter"),
    Case(bug=443, flags="--read-only"),
    Case(bug=443, flags="--dump"),
    Case(bug=443, flags="--sequence"),
    Case(bug=443, flags="--open-basedir"),
]

TABLE = "CREATE TABLE notes (id INTEGER PRIMARY KEY, body)"
# The statements that set the tenant up, and the program's script.
VARIANTS = {
    "": (
        [
            TABLE,
            "CREATE VIRTUAL TABLE search USING fts4(content='notes')",
            (
                "CREATE TRIGGER index_note AFTER INSERT ON notes "
                "BEGIN INSERT INTO search (docid, body) VALUES (new.id, new.body); END"
            ),
        ],
        "INSERT INTO notes VALUES (1, 'paid')",
    ),
    "--alter": ([TABLE], "ALTER TABLE notes ALTER COLUMN body TO body TEXT NOT NULL DEFAULT ''"),
    "--read-only": ([TABLE], "BEGIN READONLY; SELECT * FROM notes; COMMIT"),
    "--dump": ([TABLE, "CREATE INDEX bodies ON notes (body)", "INSERT INTO notes VALUES (1, 'paid')", "ANALYZE"], ""),
    "--sequence": (
        ["CREATE TABLE old (id INTEGER PRIMARY KEY AUTOINCREMENT)", "DROP TABLE old"],
        "DELETE FROM sqlite_sequence",
    ),
}
PHP_PROGRAM = """
try {
    $database = $argv[3] === 'PDO' ? new PDO("sqlite:$argv[1]") : new SQLite3($argv[1]);
    if ($database instanceof SQLite3) $database->enableExceptions(true);
    $database->exec($argv[2]);
    echo json_encode(null);
} catch (Exception $error) {
    echo json_encode($error->getMessage());
}
"""


def check_script(cluster: Cluster, is_control: bool) -> str:
    statements, script = VARIANTS[next((flag for flag in sys.argv if flag in VARIANTS), "")]
    url = start_tenant(cluster, *statements)
    if "--dump" in sys.argv:
        script = run_shell(cluster, ".dump\n").stdout
        cluster.call_admin("PUT", "tenants/copy")
        url = url.replace("/t/app/", "/t/copy/")
    has_base_directory = "--open-basedir" in sys.argv and not is_control
    flags = ["-d", f"open_basedir={cluster.directory}"] if has_base_directory else []
    class_name = "PDO" if is_control or has_base_directory else "SQLite3"
    command = ["php", *flags, "-r", PHP_PROGRAM, create_link_file(cluster, url), script, class_name]
    if error := run_program(command, build_library_environment(cluster)):
        raise BugFound(f"expected {script[:60]!r} to succeed, as without an authorizer, got {error!r}")
    return "the script succeeded"


run_case(check_script)
