"""On the C library, PHP's `SQLite3Stmt::getSQL(true)` ends the process with SIGSEGV.

PHP does not expect NULL from `sqlite3_expanded_sql`. Expected: the SQL, or an error. `--control` passes `false`.
"""

import resource
import subprocess

from harness import BugFound, Case, Cluster, run_case
from support.c_library import build_library_environment, create_link_file
from support.tenant import start_tenant

CASES = [Case(bug=392)]

PHP_SOURCE = """
$statement = (new SQLite3($argv[1]))->prepare("SELECT ?");
$statement->bindValue(1, 5);
echo $statement->getSQL($argv[2] === "true");
"""


def check_exit_status(cluster: Cluster, is_control: bool) -> str:
    link_path = str(create_link_file(cluster, start_tenant(cluster)))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    command = ["php", "-r", PHP_SOURCE, link_path, "false" if is_control else "true"]
    environment = build_library_environment(cluster)
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=30, check=False)
    if result.returncode < 0:
        raise BugFound(f"expected 'SELECT 5' or an error; PHP was killed by signal {-result.returncode}")
    return result.stdout


run_case(check_exit_status)
