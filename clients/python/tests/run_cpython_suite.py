"""Runs the interpreter's own tests of `sqlite3` against the installed `pagefill` package.

Each test must pass unless `cpython_differences.py` lists it. A listed one may fail only with the
listed symptom. Needs Python 3.11 or later with its `test` package, and `PAGEFILL_BINARY`.
"""

import importlib
import os
import re
import sqlite3
import sqlite3.dump
import sys
import types
import unittest
from collections import Counter
from collections.abc import Iterator
from typing import Any

import pagefill
from cpython_differences import DIFFERENCES, Difference
from dev_cluster import create_tenant, start_server

MODULES = ["backup", "dbapi", "dump", "factory", "hooks", "regression", "transactions", "types"]
MODULES += ["userfunctions"]


def replace_paths(server_url: str, urls: dict[str, str]) -> None:
    """Makes each file name stand for the tenant in `urls`, and `:memory:` for a new one."""
    initialize = pagefill.Connection.__init__

    def initialize_with_path(self: Any, path: Any, *arguments: Any, **options: Any) -> None:
        name = os.fsdecode(path)
        if name == ":memory:" or name not in urls:
            urls[name] = create_tenant(server_url)
        # The tests' timeout of 0 is meant for locks, and here would limit each request.
        options.pop("timeout", None)
        initialize(self, urls[name], *arguments, **options)

    pagefill.Connection.__init__ = initialize_with_path


def create_module() -> types.ModuleType:
    """Returns `pagefill` with the constants that the tests' definitions need."""
    module = types.ModuleType("sqlite3")
    vars(module).update({k: v for k, v in vars(sqlite3).items() if k.startswith("SQLITE_")})
    vars(module).update({name: getattr(pagefill, name) for name in pagefill.__all__})
    return module


def list_tests(suite: unittest.TestSuite) -> Iterator[unittest.TestCase]:
    for item in suite:
        yield from list_tests(item) if isinstance(item, unittest.TestSuite) else [item]


def load_tests(module: types.ModuleType) -> list[unittest.TestCase]:
    importlib.import_module("test.test_sqlite3")
    sys.modules["sqlite3"] = module
    try:
        names = [f"test.test_sqlite3.test_{name}" for name in MODULES]
        return list(list_tests(unittest.defaultTestLoader.loadTestsFromNames(names)))
    finally:
        sys.modules["sqlite3"] = sqlite3


def find_difference(name: str, failures: list[str]) -> Difference | None:
    for difference in DIFFERENCES:
        if re.search(difference.tests, name) and all(
            re.search(difference.symptom, failure) for failure in failures
        ):
            return difference
    return None


def run_suite(server_url: str) -> bool:
    urls: dict[str, str] = {}
    replace_paths(server_url, urls)
    counts: Counter[str] = Counter()
    for test in load_tests(create_module()):
        urls.clear()
        name, result = test.id().removeprefix("test.test_sqlite3."), unittest.TestResult()
        unittest.TestSuite([test]).run(result)
        failures = [failure for _, failure in result.errors + result.failures]
        if not failures:
            counts["skipped by the suite" if result.skipped else "passed"] += 1
        elif difference := find_difference(name, failures):
            counts[f"differ: {difference.reason}"] += 1
            print(f"differs: {name}: {difference.reason}")
        else:
            counts["FAILED"] += 1
            print(f"FAILED: {name}", *failures, sep="\n")
    for outcome, count in counts.most_common():
        print(f"{count:4} {outcome}")
    return counts["passed"] > 0 and not counts["FAILED"]


if __name__ == "__main__":
    # Longer than the wait for the write lock, which two tests expect to fail.
    with start_server("--transaction-idle-timeout", "1m") as url:
        sys.exit(0 if run_suite(url) else 1)
