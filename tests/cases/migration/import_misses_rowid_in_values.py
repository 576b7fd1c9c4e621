"""`import` accepts a view whose common table carries a double-quoted rowid name into a join, and the tenant answers differently.

By default the name is in `VALUES`. With `--compound`, another arm has a `FROM`. With `--distinct`, the only `FROM` is in
`IS DISTINCT FROM`. With `--chained`, the `FROM` has only another common table. `--control` uses a string literal.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case

VARIANTS = {
    "": "c(v) AS (VALUES ({name}))",
    "--compound": "c(v) AS (SELECT {name} UNION ALL SELECT 1 FROM tags)",
    "--distinct": "c(v) AS (SELECT {name} WHERE 1 IS DISTINCT FROM 2)",
    "--chained": "d AS (SELECT 1), c(v) AS (SELECT {name} FROM d)",
}
CASES = [
    Case(bug=274, expected_failure="as in SQLite"),
    Case(bug=274, flags="--compound", expected_failure="as in SQLite"),
    Case(bug=274, flags="--distinct", expected_failure="as in SQLite"),
    Case(bug=274, flags="--chained", expected_failure="as in SQLite"),
]
SCHEMA = """
    CREATE TABLE tags(tag); INSERT INTO tags VALUES ('t'); CREATE VIEW prices AS SELECT 5 AS price;
    CREATE VIEW report AS WITH {tables} SELECT (SELECT v FROM c), tags.rowid FROM tags JOIN prices"""


def check_import(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--worker-threads", 2)
    tables = VARIANTS[next((flag for flag in sys.argv if flag in VARIANTS), "")]
    source = sqlite3.connect(path := cluster.directory / "source.db")
    source.executescript(SCHEMA.format(tables=tables.format(name="'rowid'" if is_control else '"rowid"')))
    expected = source.execute("SELECT * FROM report").fetchall()
    result = cluster.run_cli("import", "app", path, *cluster.store_flags, check=False)
    if result.returncode:
        assert "rowid" in result.stderr and not is_control, result.stderr
        return "the import was refused"
    if (actual := cluster.execute_sql("app", "SELECT * FROM report")) != expected:
        raise BugFound(f"expected {expected}, as in SQLite {sqlite3.sqlite_version}, got {actual}")
    return f"the view returns {expected}"


run_case(check_import)
