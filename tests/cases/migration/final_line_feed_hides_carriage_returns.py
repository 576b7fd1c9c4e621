"""`migrate` and `shell` still skip the statements of a file with CR line ends, if it has one LF at its end.

Editors and `echo "$(cat FILE)"` add that LF. Expected: the file is refused, or all of it runs.
With `--shell`, the shell reads it. With `--mixed`, it also has a first line with LF. `--control` has no LF.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.sql_tools import apply_migration, run_shell
from support.tenant import start_tenant_server

CASES = [Case(bug=547), Case(bug=547, flags="--shell"), Case(bug=547, flags="--mixed", expected_failure="got status 0")]


def check_file(cluster: Cluster, is_control: bool) -> str:
    start_tenant_server(cluster)
    sql = "CREATE TABLE a(x);\r-- The second table\rCREATE TABLE b(x);\r" + ("" if is_control else "\n")
    if "--mixed" in sys.argv and not is_control:
        sql = f"-- A header\n{sql}"
    result = run_shell(cluster, sql) if "--shell" in sys.argv else apply_migration(cluster, sql)
    tables = cluster.execute_sql("app", "SELECT name FROM sqlite_schema WHERE name IN ('a', 'b')")
    if len(tables) != (0 if result.returncode else 2):
        raise BugFound(f"expected a refusal or both tables, got status {result.returncode} and {tables}")
    return f"status {result.returncode} and {tables}"


run_case(check_file)
