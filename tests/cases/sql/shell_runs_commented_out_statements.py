"""`shell` takes a line inside a block comment for a command if it starts with a period.

`delete`: the command discards the comment's start, so the DELETE in the rest of the comment runs and commits.
`quit`: a `.quit` in the comment ends the script with status 0, so the INSERT after the comment does not run.
Expected: the comment has no effect, as in the `sqlite3` shell. An error that changes nothing is accepted too.
`--control` omits the line that starts with a period.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.sql_tools import run_shell
from support.tenant import start_tenant_server

CASES = [Case(bug=326, flags="delete"), Case(bug=326, flags="quit")]


def check_comment(cluster: Cluster, is_control: bool) -> str:
    start_tenant_server(cluster, "CREATE TABLE orders(id INTEGER PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2)")
    command = "" if is_control else ".quit\n" if "quit" in sys.argv else ".timer on\n"
    result = run_shell(cluster, f"/* Disabled:\n{command}DELETE FROM orders;\n*/\nINSERT INTO orders VALUES (3);\n")
    ids = [row[0] for row in cluster.execute_sql("app", "SELECT id FROM orders ORDER BY id")]
    expected_ids = [1, 2, 3] if result.returncode == 0 else [1, 2]
    if ids != expected_ids:
        raise BugFound(f"expected the ids {expected_ids} after exit status {result.returncode}, got {ids}")
    return f"the ids are {ids}"


run_case(check_comment)
