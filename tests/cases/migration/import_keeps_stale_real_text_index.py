"""`import` accepts, without a warning, an index of a REAL-to-text expression that servers compute differently.

Trigger: an intact file of SQLite before 3.52, which prints a REAL with 15 digits, has an index on an expression or
on a virtual column that converts 0.1 + 0.2 to text. The servers' SQLite prints 17 digits. No fault.

Expected: the import refuses the file, or the tenant answers the same with and without the index, and passes
`integrity_check` after a DELETE. `--control` stores 0.5, which every version prints alike.
"""

import sqlite3
from contextlib import closing

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=141)]


def check_import(cluster: Cluster, is_control: bool) -> str:
    path = cluster.directory / "source.db"
    with closing(sqlite3.connect(path)) as source:
        assert source.execute("SELECT (0.1 + 0.2) || ''").fetchone() == ("0.3",), "needs SQLite before 3.52"
        source.executescript(f"""
            CREATE TABLE prices (id INTEGER PRIMARY KEY, amount REAL, label TEXT AS ('EUR ' || amount));
            CREATE UNIQUE INDEX prices_label ON prices (label);
            INSERT INTO prices VALUES (1, {"0.5" if is_control else "0.1 + 0.2"}), (2, 2.5);
        """)
        assert source.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    result = cluster.run_cli("import", "app", path, *cluster.store_flags, check=False)
    if result.returncode != 0:
        assert not is_control and "prices" in result.stderr, result.stderr
        return f"refused: {result.stderr}"

    def run_query(sql: str) -> object:
        try:
            return cluster.execute_sql("app", sql)
        except RequestError as error:
            return error.code

    lookup = "SELECT id FROM prices {} WHERE label = (SELECT 'EUR ' || amount FROM prices WHERE id = 1)"
    expectations = [
        (lookup.format("NOT INDEXED"), [(1,)]),
        (lookup.format(""), [(1,)]),
        ("INSERT INTO prices SELECT 3, amount FROM prices WHERE id = 1", "SQLITE_CONSTRAINT"),
        ("DELETE FROM prices WHERE id = 1", []),
        ("PRAGMA integrity_check", [("ok",)]),
    ]
    failures = [
        f"`{sql}`: expected {expected}, got {actual}"
        for sql, expected in expectations
        if (actual := run_query(sql)) != expected
    ]
    if failures:
        raise BugFound(f"import exited with 0 and stderr {result.stderr!r}; {'; '.join(failures)}")
    return "the index matches its table"


run_case(check_import)
