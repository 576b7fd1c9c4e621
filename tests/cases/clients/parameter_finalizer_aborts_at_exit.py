"""The Python driver aborts at exit if a daemon thread is in the finalizer of an adapter's result.

The adapter returns a subclass of `str` whose `__del__` releases the GIL. `--control` returns a plain `str`.
"""

import subprocess

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command
from support.tenant import start_tenant

CASES = [Case(bug=527)]

PROGRAM = """
import sqlite3, sys, threading, time
import pagefill

has_adapted = threading.Event()

class Document:
    pass

class Text(str):
    def __del__(self):
        has_adapted.set()
        time.sleep(0.2)

class ExitDelay:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)

def run_queries():
    connection = pagefill.connect(sys.argv[1])
    while True:
        connection.execute("SELECT ?", [Document()])
        has_adapted.set()

sqlite3.register_adapter(Document, lambda _: {"str": str, "Text": Text}[sys.argv[2]]("text"))
sys.exit_delay = ExitDelay()
threading.Thread(target=run_queries, daemon=True).start()
has_adapted.wait()
"""


def check_exit(cluster: Cluster, is_control: bool) -> str:
    command = [*build_python_command(cluster, PROGRAM), start_tenant(cluster), "str" if is_control else "Text"]
    for _ in range(5):
        result = subprocess.run(command, capture_output=True, text=True, timeout=30, check=False)
        if result.returncode != 0:
            raise BugFound(f"expected exit status 0, got {result.returncode}: {result.stderr[-200:]}")
    return "each run has exited with 0"


run_case(check_exit)
