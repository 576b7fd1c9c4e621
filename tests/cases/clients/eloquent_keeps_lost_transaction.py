"""After one `transaction()` of Eloquent fails at its `COMMIT`, the connection fails every later statement.

Eloquent sends no `ROLLBACK` after a failed `COMMIT`, and its `rollBack()` then does nothing. SQLite has ended a
transaction that fails with `SQLITE_ABORT_ROLLBACK`, but the C library keeps it. The transaction is lost by 6 idle
seconds, which `--control` omits. It needs `php-illuminate-database`.
"""

import os
import subprocess

from harness import BugFound, Case, Cluster, run_case
from support.c_library import LIBRARY_PATH
from support.tenant import start_tenant

CASES = [Case(bug=322)]

PHP_PROGRAM = """
require 'Illuminate/Database/autoload.php';
$manager = new Illuminate\\Database\\Capsule\\Manager();
$manager->addConnection(['driver' => 'sqlite', 'database' => $argv[1]]);
$connection = $manager->getConnection();
try {
    $connection->transaction(function () use ($connection, $argv) {
        $connection->table('t')->insert(['value' => 1]);
        sleep((int) $argv[2]);
    });
} catch (PDOException $error) {
    $connection->rollBack();
}
for ($index = 0; $index < 5; $index++) {
    try {
        $connection->table('t')->count();
        echo "ok\\n";
    } catch (PDOException $error) {
        echo $error->getMessage(), "\\n";
    }
    usleep(500000);
}
"""


def check_connection(cluster: Cluster, is_control: bool) -> str:
    link_path = cluster.directory / "app.pagefill"
    link_path.write_text(start_tenant(cluster))
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    (cluster.directory / "libsqlite3.so.0").symlink_to(LIBRARY_PATH)
    environment = os.environ | {"LD_LIBRARY_PATH": str(cluster.directory)}
    command = ["php", "-r", PHP_PROGRAM, link_path, "0" if is_control else "6"]
    outcomes = subprocess.check_output(command, env=environment, text=True, timeout=90).splitlines()
    if errors := [outcome for outcome in outcomes if outcome != "ok"]:
        raise BugFound(f"{len(errors)} of {len(outcomes)} later reads failed, the last with: {errors[-1][:160]}")
    return "every later read succeeded"


run_case(check_connection)
