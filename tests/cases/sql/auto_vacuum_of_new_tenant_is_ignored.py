"""`PRAGMA auto_vacuum = INCREMENTAL` before a new tenant's first table succeeds and has no effect.

On a new file, SQLite applies it. The argument is the command that runs the script: `migrate` or `shell`.
Expected: the mode is 2, or the command fails.
`--control` runs the pragma and a VACUUM in one shell.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.sql_tools import apply_migration, run_shell
from support.tenant import start_tenant_server

CASES = [Case(bug=331, flags="migrate"), Case(bug=331, flags="shell")]

SCRIPT = "PRAGMA auto_vacuum = INCREMENTAL;\nCREATE TABLE events(body TEXT);\n"


def check_mode(cluster: Cluster, is_control: bool) -> str:
    start_tenant_server(cluster)
    if is_control:
        result = run_shell(cluster, SCRIPT + "VACUUM;\n")
    else:
        result = run_shell(cluster, SCRIPT) if "shell" in sys.argv else apply_migration(cluster, SCRIPT)
    [(mode,)] = cluster.execute_sql("app", "PRAGMA auto_vacuum")
    if result.returncode == 0 and mode != 2:
        raise BugFound(f"expected auto_vacuum 2 after exit status 0, got {mode}")
    return f"exit status {result.returncode}, auto_vacuum {mode}"


run_case(check_mode)
