"""The interpreter's exit while a call is running."""

import subprocess
import sys

import pytest

# `block_until_exit` requests the GIL during the finalization, which `SlowFinalizer` prolongs.
BLOCKING_PROGRAM = """
import collections, gc, sys, threading, time
import pagefill

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)

def block_until_exit(*arguments):
    is_blocked.set()
    while True:
        time.sleep(0.001)

def create_object(base=object, **methods):
    return type("Custom", (base,), methods)()

def create_finalized_parameters(value):
    return create_object(dict, __missing__=lambda *_: value, __del__=block_until_exit)

def create_finalized_text(*arguments):
    return create_object(str, __del__=block_until_exit)

def collect_during_result():
    gc.collect()
    gc.set_threshold(5000)
    garbage = create_object(__del__=block_until_exit)
    garbage.cycle, garbage = garbage, None
    connection.execute("SELECT * FROM json_each(?)", [str(list(range(20000)))])
    gc.collect()

def raise_slow_error():
    pagefill._errors.ERROR_CLASSES["SQLITE_ERROR"] = block_until_exit
    connection.execute("SELECT missing")

INSERT = "INSERT INTO t (value) VALUES (:value)"
connection = pagefill.connect(sys.argv[1], check_same_thread=False)
is_blocked, sys.finalizer = threading.Event(), SlowFinalizer()
threading.Thread(target=eval, args=(sys.argv[2], globals()), daemon=True).start()
assert is_blocked.wait(30)
"""

ASYNC_PROGRAM = """
import asyncio, atexit, sys, time

def start_call():
    # A runtime thread that woke the loop through this method would be in Python code at the exit.
    loop = asyncio.new_event_loop()
    loop.call_soon_threadsafe = lambda *arguments: [time.sleep(0.001) for _ in range(10000)]
    connection = loop.run_until_complete(pagefill.aio.connect(sys.argv[1]))
    loop.create_task(connection.execute("SELECT 1"))
    loop.run_until_complete(asyncio.sleep(0.2))

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)

atexit.register(start_call)
sys.finalizer = SlowFinalizer()
import pagefill.aio
"""


@pytest.mark.parametrize(
    "call",
    [
        "connection.executemany(INSERT, map(block_until_exit, [1]))",
        "connection.executemany(INSERT, map(create_finalized_parameters, [1]))",
        "connection.execute(INSERT, [create_object(__conform__=block_until_exit)])",
        "connection.execute(INSERT, collections.defaultdict(block_until_exit))",
        "connection.execute(INSERT, create_object(list, __len__=block_until_exit))",
        "connection.execute(INSERT, [create_object(__conform__=create_finalized_text)])",
        "connection.execute(INSERT, create_object(dict, __missing__=create_finalized_text))",
        "connection.execute(INSERT, create_object(__len__=lambda _: 1, __getitem__=create_finalized_text))",
        "collect_during_result()",
        "raise_slow_error()",
    ],
)
def test_exit_while_a_daemon_thread_runs_python_code_of_a_call(url: str, call: str) -> None:
    subprocess.run([sys.executable, "-c", BLOCKING_PROGRAM, url, call], check=True, timeout=60)


def test_exit_after_an_async_call_of_an_exit_handler(url: str) -> None:
    subprocess.run([sys.executable, "-c", ASYNC_PROGRAM, url], check=True, timeout=60)
