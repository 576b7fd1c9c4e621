"""After a transaction is lost inside a nested `transaction()`, every later query of Eloquent's connection fails.

The owner is killed inside the nested transaction, and another client changes a row that it has read, so the replay
fails. `ROLLBACK TO` then fails twice, Eloquent's depth stays at 2, and it never sends `ROLLBACK`; the documented
`rollBack()` does not either. `--control` does not nest the transaction.
"""

import json
import subprocess

from harness import BugFound, Case, Cluster, run_case
from support.c_library import ELOQUENT_PRELUDE, build_library_environment, create_link_file
from support.tenant import start_tenant

CASES = [Case(bug=322)]

PHP_PROGRAM = (
    ELOQUENT_PRELUDE
    + """
$run_job = function ($database) {
    $database->table('stock')->value('quantity');
    $database->table('stock')->decrement('quantity');
    echo "ready\\n";
    fgets(STDIN);
    $database->table('stock')->decrement('quantity');
};
try {
    $database->transaction($argv[2] === 'nested' ? fn () => $database->transaction($run_job) : $run_job);
} catch (PDOException $error) {
    try {
        $database->rollBack();
    } catch (PDOException $error) {
    }
}
$errors = [];
foreach (range(1, 3) as $attempt) {
    try {
        $database->transaction(fn () => $database->table('stock')->value('quantity'));
    } catch (PDOException $error) {
        $errors[] = $error->getMessage();
    }
}
echo json_encode([$database->transactionLevel(), $errors]);
"""
)


def check_recovery(cluster: Cluster, is_control: bool) -> str:
    url = start_tenant(cluster, "CREATE TABLE stock (quantity)", "INSERT INTO stock VALUES (10)", server_count=3)
    owner, standby, _ = cluster.wait_for_group("app")
    command = ["php", "-r", PHP_PROGRAM, create_link_file(cluster, url), "flat" if is_control else "nested"]
    environment = build_library_environment(cluster)
    program = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert program.stdout and program.stdout.readline() == "ready\n"
    owner.stop_process()
    cluster.execute_sql("app", "UPDATE stock SET quantity = 20", via=standby)
    depth, errors = json.loads(program.communicate("\n", timeout=90)[0])
    if errors:
        raise BugFound(f"{len(errors)} of 3 later transactions failed at the depth {depth}: {errors[-1][:160]}")
    return "later transactions succeed"


run_case(check_recovery)
