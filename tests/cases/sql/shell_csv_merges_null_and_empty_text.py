"""`shell --mode csv` prints NULL and the empty string alike. The `sqlite3` shell prints the latter as `""`.

`--control` compares NULL with a string that is not empty.
"""

from harness import BugFound, Case, Cluster, run_case
from support.sql_tools import run_shell
from support.tenant import start_tenant_server

CASES = [Case(bug=416)]


def check_fields(cluster: Cluster, is_control: bool) -> str:
    start_tenant_server(cluster)
    text = "a" if is_control else ""
    result = run_shell(cluster, f"VALUES (1, NULL), (1, '{text}');", "--mode", "csv")
    _, null_line, text_line = result.stdout.splitlines()
    if null_line == text_line:
        raise BugFound(f"expected different lines for NULL and {text!r}, got {null_line!r} twice")
    return f"the lines are {null_line!r} and {text_line!r}"


run_case(check_fields)
