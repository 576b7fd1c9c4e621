"""A program is killed by SIGABRT as it exits, if a daemon thread is in `executemany` of the blocking driver.

The thread inserts rows from a generator that waits 1 ms for each row, and the main thread returns. Expected: exit status 0, as
with `sqlite3`, which `--control` uses.
"""

import resource
import subprocess
import sys
from collections import Counter

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command
from support.tenant import start_tenant

CASES = [Case(bug=473)]
RUN_COUNT = 20

PYTHON_SOURCE = """
import itertools, sqlite3, sys, threading, time
import pagefill

def generate_rows():
    for index in itertools.count():
        time.sleep(0.001)
        yield (index,)

def insert_rows():
    driver = sqlite3 if "--control" in sys.argv else pagefill
    connection = driver.connect(":memory:" if driver is sqlite3 else sys.argv[1])
    connection.execute("CREATE TABLE IF NOT EXISTS t(value)")
    connection.executemany("INSERT INTO t VALUES (?)", generate_rows())

threading.Thread(target=insert_rows, daemon=True).start()
time.sleep(0.3)
"""


def check_exit_statuses(cluster: Cluster, is_control: bool) -> str:
    url = start_tenant(cluster, "CREATE TABLE t(value)")
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    command = [*build_python_command(cluster, PYTHON_SOURCE), url, *sys.argv[1:]]
    status_counts = Counter(subprocess.run(command, timeout=60, check=False).returncode for _ in range(RUN_COUNT))
    if any(status < 0 for status in status_counts):
        raise BugFound(f"expected exit status 0 in {RUN_COUNT} runs; got the counts {dict(status_counts)}")
    if status_counts[0] != RUN_COUNT:
        raise RuntimeError(f"the program failed: {dict(status_counts)}")
    return f"{RUN_COUNT} runs exited with status 0"


run_case(check_exit_statuses)
