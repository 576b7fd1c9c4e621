"""`asinh`, `acosh` and `atanh` return other values than stock SQLite, so an export fails `integrity_check`.

Trigger: an index on `asinh(value)`. The server computes it with Rust's formula, and SQLite with the C library.

Expected: stock SQLite finds the restored file intact. `--control` indexes `sinh(value)`.
Needs a Python whose SQLite has the math functions.
"""

import sqlite3

from harness import BugFound, Case, run_case

CASES = [Case(bug=45)]


def run_test(cluster, is_control):
    function = "sinh" if is_control else "asinh"
    cluster.start_store()
    cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE samples(value REAL)",
        f"CREATE INDEX samples_by_scale ON samples({function}(value))",
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100) "
        "INSERT INTO samples SELECT i FROM n",
    )
    path = cluster.directory / "acme.db"
    cluster.run_cli("restore", "acme", path, *cluster.store_flags)
    report = sqlite3.connect(path).execute("PRAGMA integrity_check").fetchall()
    if report != [("ok",)]:
        raise BugFound(f"expected 'ok' from stock SQLite, got {len(report)} errors, such as {report[0][0]!r}")
    return "the restored file is intact"


run_case(run_test)
