"""`import` refuses a usual view that has a common table, a join, and `rowid` in a subquery of a `SELECT` without `FROM`.

The subquery has its own table, so every version of SQLite resolves the name alike. With `--bounds`, that `SELECT` is
the common table. `--control` qualifies the name with its table.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=274), Case(bug=274, flags="--bounds")]

SCHEMA = """
    CREATE TABLE events(kind); INSERT INTO events VALUES (1), (1), (2);
    CREATE TABLE kinds(id INTEGER PRIMARY KEY, name); INSERT INTO kinds VALUES (1, 'x'), (2, 'y');
    CREATE VIEW report AS """
TOTALS = """WITH named AS (SELECT name FROM events JOIN kinds ON id = kind)
    SELECT (SELECT count(*) FROM named), (SELECT max({rowid}) FROM events)"""
BOUNDS = """WITH bounds AS (SELECT coalesce((SELECT max({rowid}) FROM events), 0) AS last)
    SELECT name, last FROM kinds JOIN bounds"""


def check_import(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--worker-threads", 2)
    path, query = cluster.directory / "source.db", BOUNDS if "--bounds" in sys.argv else TOTALS
    source = sqlite3.connect(path)
    source.executescript(SCHEMA + query.format(rowid="events.rowid" if is_control else "rowid"))
    expected = source.execute("SELECT * FROM report").fetchall()
    result = cluster.run_cli("import", "app", path, *cluster.store_flags, check=False)
    if result.returncode:
        raise BugFound(f"expected the import to succeed, got {result.stderr.strip()}")
    assert cluster.execute_sql("app", "SELECT * FROM report") == expected
    return f"the view returns {expected}"


run_case(check_import)
