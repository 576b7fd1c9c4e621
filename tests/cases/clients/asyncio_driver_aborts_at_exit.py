"""A program that uses `pagefill.aio` correctly is sometimes killed by SIGABRT as it exits.

The program runs one query in `async with`, under `asyncio.run`. Four copies at a time share one core, as on a busy
host. Expected: every copy exits with status 0. `--control` uses the blocking driver.
"""

import os
import resource
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case
from support.clients import build_python_command
from support.tenant import start_tenant

CASES = [Case(bug=390)]
RESOURCES = Resources(seconds=90, cores=1)
RUN_COUNT = 200
CONCURRENCY = 4

PYTHON_SOURCE = """
import asyncio, os, sys
import pagefill, pagefill.aio

async def run_query():
    if os.environ["IS_CONTROL"]:
        pagefill.connect(sys.argv[1]).execute("SELECT 1")
        return
    async with pagefill.aio.connect(sys.argv[1]) as connection:
        await connection.execute("SELECT 1")

asyncio.run(run_query())
"""


def check_exit_statuses(cluster: Cluster, is_control: bool) -> str:
    url = start_tenant(cluster)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    core = str(max(os.sched_getaffinity(0)))
    command = ["taskset", "--cpu-list", core, *build_python_command(cluster, PYTHON_SOURCE), url]
    environment = os.environ | {"IS_CONTROL": "1" * is_control}

    def run_program(_: int) -> int:
        return subprocess.run(command, env=environment, timeout=60, check=False).returncode

    with ThreadPoolExecutor(CONCURRENCY) as executor:
        status_counts = Counter(executor.map(run_program, range(RUN_COUNT)))
    if any(status < 0 for status in status_counts):
        raise BugFound(f"expected exit status 0 in {RUN_COUNT} runs; got the counts {dict(status_counts)}")
    if status_counts[0] != RUN_COUNT:
        raise RuntimeError(f"the program failed: {dict(status_counts)}")
    return f"{RUN_COUNT} runs exited with status 0"


run_case(check_exit_statuses)
