"""`pagefill.aio` lacks `execute_insert()` and `execute_fetchall()` of `aiosqlite`. `--control` checks `execute()`."""

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_python

CASES = [Case(bug=415)]

PROGRAM = """
import json, os
import pagefill.aio

print(json.dumps([name for name in os.environ["NAMES"].split() if not hasattr(pagefill.aio.Connection, name)]))
"""


def check_methods(cluster: Cluster, is_control: bool) -> str:
    names = "execute" if is_control else "execute_insert execute_fetchall"
    if missing_names := run_python(cluster, PROGRAM, NAMES=names):
        raise BugFound(f"expected the methods of aiosqlite.Connection, but these are missing: {missing_names}")
    return "the methods exist"


run_case(check_methods)
