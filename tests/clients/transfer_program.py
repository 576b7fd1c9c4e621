"""The Python programs' side of the protocol in test_transfers.py."""

import sqlite3
import sys
from collections.abc import Callable


def report_progress(line: str) -> None:
    print(line, flush=True)
    sys.stdin.readline()


def run_commands(
    run_transfer: Callable[[int, int, int, int], None], read_value: Callable[[str], object]
) -> None:
    for line in sys.stdin:
        command, argument = line.split(maxsplit=1)
        try:
            if command == "read":
                print("value", read_value(argument), flush=True)
            else:
                run_transfer(*map(int, argument.split()))
                print("committed", flush=True)
        except Exception as error:
            if not isinstance(error.__cause__, sqlite3.Error):
                raise
            print("error", vars(error.__cause__)["code"], flush=True)
