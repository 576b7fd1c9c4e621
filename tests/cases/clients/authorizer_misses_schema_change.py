"""A prepared statement reads a column and deletes rows that the authorizer denies, after another client's migration.

SQLite prepares it again and asks the authorizer. `--control` opens a local file through the same library.
"""

from harness import BugFound, Case, Cluster, run_case
from support.c_library import build_library_environment, create_link_file
from support.driver_programs import run_program
from support.tenant import start_tenant

CASES = [Case(bug=451)]

PHP_PROGRAM = """
[$admin, $guarded] = [new SQLite3($argv[1]), new SQLite3($argv[1])];
$admin->exec('CREATE TABLE users (id); CREATE TABLE audit (id); INSERT INTO users VALUES (1); INSERT INTO audit VALUES (1)');
$guarded->setAuthorizer(
    fn ($action, $table, $column) => $action === SQLite3::DELETE || $column === 'secret' ? SQLite3::DENY : SQLite3::OK);
[$select, $update] = [$guarded->prepare('SELECT * FROM users'), $guarded->prepare('UPDATE users SET id = 2')];
$admin->exec("ALTER TABLE users ADD secret DEFAULT 'password';
    CREATE TRIGGER clear_audit AFTER UPDATE ON users BEGIN DELETE FROM audit; END");
$result = @$select->execute();
$row = $result ? $result->fetchArray(SQLITE3_ASSOC) : null;
@$update->execute();
echo json_encode([$row, $admin->querySingle('SELECT count(*) FROM audit')]);
"""


def check_authorizer(cluster: Cluster, is_control: bool) -> str:
    path = cluster.directory / "local.db" if is_control else create_link_file(cluster, start_tenant(cluster))
    row, row_count = run_program(["php", "-r", PHP_PROGRAM, path], build_library_environment(cluster))
    if row or row_count != 1:
        raise BugFound(f"expected both statements to be denied, got the row {row} and {row_count} rows in audit")
    return "both statements are denied"


run_case(check_authorizer)
