"""With PHP's `SQLite3`, a transaction that fills a temporary table and then copies it fails with `SQLITE_BUSY`.

The transaction has read no table of the tenant, and another connection commits to an unrelated table. On a file in
WAL mode it commits. With `--script` the transaction creates a full-text table, and fills it with scripts.
`--control` uses PDO, which sets no authorizer.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import build_library_environment, create_link_file
from support.driver_programs import run_program, write_file
from support.tenant import start_tenant

CASES = [Case(bug=523), Case(bug=523, flags="--script")]

PROGRAM = """<?php
$database = $argv[2] == 'PDO' ? new PDO("sqlite:$argv[1]") : new SQLite3($argv[1]);
if ($database instanceof SQLite3) $database->enableExceptions(true);
$database->exec('PRAGMA journal_mode = WAL; CREATE TABLE items(name); CREATE TABLE visits(id)');
$definition = $argv[3] ? 'VIRTUAL TABLE temp.staging USING fts5(name)' : 'TEMP TABLE staging(name)';
$statements = ["CREATE $definition", 'BEGIN'];
// A file lacks the servers' functions.
$function = str_ends_with($argv[1], '.pagefill') ? 'sha256' : 'hex';
$database->exec(implode(';', $argv[3] ? array_reverse($statements) : $statements));
$insertion = $database->prepare('INSERT INTO staging VALUES (?)');
$insertion->bindValue(1, str_repeat('x', 10000));
for ($index = 0; $index < 150; $index++) {
    $sql = "INSERT INTO staging VALUES ('" . str_repeat('x', 10000) . "'); SELECT $function(count(*)) FROM staging";
    $argv[3] ? $database->exec($sql) : $insertion->execute();
}
// Another process, because its write may wait for this transaction.
$code = '(new PDO("sqlite:$argv[1]"))->exec("INSERT INTO visits VALUES (1)");';
$writer = proc_open([PHP_BINARY, '-r', $code, $argv[1]], [], $pipes);
for ($index = 0; $index < 60 && proc_get_status($writer)['running']; $index++) usleep(50000);
try {
    $database->exec('INSERT INTO items SELECT name FROM staging');
    $database->exec('COMMIT');
    echo json_encode('committed');
} catch (Exception $error) {
    echo json_encode($error->getMessage());
}
"""


def check_transaction(cluster: Cluster, is_control: bool) -> str:
    link_path = create_link_file(cluster, start_tenant(cluster))
    command, class_name = ["php", write_file(cluster, "program.php", PROGRAM)], "PDO" if is_control else "SQLite3"
    arguments = [class_name, str(int("--script" in sys.argv))]
    expected = run_program([*command, cluster.directory / "local.db", *arguments])
    actual = run_program([*command, link_path, *arguments], build_library_environment(cluster))
    if actual != expected:
        raise BugFound(f"expected {expected!r}, as on a file, got {actual!r}")
    return actual


run_case(check_transaction)
