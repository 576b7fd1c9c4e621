"""A statement that the program's authorizer denies runs on a tenant, and deletes every row.

Go's `RegisterAuthorizer` returns nothing, and PHP's `SQLite3::setAuthorizer` (`--php`) returns true: neither reads the
result of `sqlite3_set_authorizer`, which cannot fail in SQLite. `--control` opens a local file through the same library.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import build_go_program, build_library_environment, create_link_file
from support.driver_programs import run_program
from support.tenant import start_tenant

CASES = [Case(bug=337), Case(bug=337, flags="--php")]

STATEMENTS = ("CREATE TABLE orders (id)", "INSERT INTO orders VALUES (1), (2)")
GO_PROGRAM = """
package main

import ("database/sql"; "fmt"; "os"; sqlite3 "github.com/mattn/go-sqlite3")

func denyDelete(action int, _, _, _ string) int {
    if action == sqlite3.SQLITE_DELETE { return sqlite3.SQLITE_DENY }
    return sqlite3.SQLITE_OK
}

func main() {
    sql.Register("guarded", &sqlite3.SQLiteDriver{ConnectHook: func(connection *sqlite3.SQLiteConn) error {
        connection.RegisterAuthorizer(denyDelete)
        return nil
    }})
    database, _ := sql.Open("guarded", os.Args[1])
    _, err := database.Exec("DELETE FROM orders")
    fmt.Printf("%q\\n", fmt.Sprint("error: ", err))
}
"""
PHP_PROGRAM = """
try {
    $database = new SQLite3($argv[1]);
    $database->enableExceptions(true);
    $is_set = $database->setAuthorizer(fn ($action) => $action === SQLite3::DELETE ? SQLite3::DENY : SQLite3::OK);
    echo json_encode($is_set && $database->exec('DELETE FROM orders') ? 'no error' : 'a call returned false');
} catch (Exception $error) {
    echo json_encode($error->getMessage());
}
"""


def check_authorizer(cluster: Cluster, is_control: bool) -> str:
    link_path, file_path = create_link_file(cluster, start_tenant(cluster, *STATEMENTS)), cluster.directory / "local.db"
    local_database = sqlite3.connect(file_path)
    local_database.executescript(";".join(STATEMENTS))
    command = ["php", "-r", PHP_PROGRAM] if "--php" in sys.argv else [build_go_program(cluster, GO_PROGRAM)]
    outcome = run_program([*command, file_path if is_control else link_path], build_library_environment(cluster))
    query = "SELECT count(*) FROM orders"
    [(row_count,)] = local_database.execute(query) if is_control else cluster.execute_sql("app", query)
    if row_count != 2:
        raise BugFound(f"expected 2 rows after a denied DELETE, got {row_count}; the program saw {outcome!r}")
    return f"both rows remain, and the program saw {outcome!r}"


run_case(check_authorizer)
