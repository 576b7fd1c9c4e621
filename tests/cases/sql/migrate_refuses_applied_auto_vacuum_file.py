"""After the upgrade, `migrate` refuses a directory whose applied first file has `PRAGMA auto_vacuum` second.

The previous release applied that file. No flag accepts it, and moving the pragma, as the error says, fails every
tenant because of the changed checksum. `--control` has no such pragma.
"""

import os
import subprocess

from harness import BugFound, Case, Cluster, run_case
from support.sql_tools import run_migrate
from support.tenant import start_tenant_server

CASES = [Case(bug=445)]

JOURNAL_PRAGMA = "PRAGMA journal_mode = WAL;\n"
TABLE = "CREATE TABLE users (id);\n"


def check_next_file(cluster: Cluster, is_control: bool) -> str:
    server = start_tenant_server(cluster)
    directory = cluster.directory / "migrations"
    directory.mkdir()
    pragma = "" if is_control else "PRAGMA auto_vacuum = INCREMENTAL;\n"
    (directory / "001_users.sql").write_text(JOURNAL_PRAGMA + pragma + TABLE)
    command = [os.environ["PAGEFILL_PREVIOUS_BINARY"], "migrate", directory, "--url", server.url]
    subprocess.run(command, env=cluster.build_environment("cli"), capture_output=True, check=True)
    (directory / "002_orders.sql").write_text("CREATE TABLE orders (id);\n")
    result = run_migrate(cluster, directory)
    if result.returncode != 0:
        (directory / "001_users.sql").write_text(pragma + JOURNAL_PRAGMA + TABLE)
        edited_result = run_migrate(cluster, directory)
        raise BugFound(
            f"expected 002_orders.sql to be applied, got {result.stderr!r}; "
            f"with the pragma moved: status {edited_result.returncode}, {edited_result.stdout!r}"
        )
    cluster.execute_sql("app", "SELECT * FROM orders")
    return "the second file is applied"


run_case(check_next_file)
