"""`import` accepts rows that precede a REAL column whose default SQLite 3.45 and 3.46 parse to another value.

Trigger: the application (Python's `libsql`, SQLite 3.45.1) has run `ADD COLUMN rate REAL DEFAULT 0.11657`, and has
indexed the column. Expected: a refusal, or the source's answers. `--control` uses 0.11658.
`--stdlib` creates the file with the `sqlite3` module instead; select its library with LD_LIBRARY_PATH.
"""

import json
import os
import subprocess
import sys

from harness import BugFound, Case, Cluster, run_case
from support.sql import try_sql

CASES = [Case(bug=253)]

APPLICATION = """
import importlib, json, sys
connection = importlib.import_module(sys.argv[3]).connect(sys.argv[1])
for sql in ("CREATE TABLE orders (id INTEGER PRIMARY KEY, item TEXT)", "INSERT INTO orders VALUES (1, 'a'), (2, 'b')",
            f"ALTER TABLE orders ADD COLUMN rate REAL DEFAULT {sys.argv[2]}", "CREATE INDEX by_rate ON orders (rate)"):
    connection.execute(sql)
    connection.commit()
assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
print(json.dumps(connection.execute("SELECT sqlite_version(), rate FROM orders").fetchall()[0]))
"""


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    path, default_value = cluster.directory / "acme.db", "0.11658" if is_control else "0.11657"
    python, module = (sys.executable, "sqlite3") if "--stdlib" in sys.argv else (os.environ["CLIENT_PYTHON"], "libsql")
    version, rate = json.loads(subprocess.check_output([python, "-c", APPLICATION, path, default_value, module]))
    result = cluster.run_cli("import", "acme", path, *cluster.store_flags, check=is_control)
    if result.returncode != 0:
        assert f"read `DEFAULT {default_value}` differently" in result.stderr, result.stderr
        return "the import refused the file"
    differences = []
    for sql, expected in (
        ("SELECT rate FROM orders WHERE id = 1", [(rate,)]),
        ("SELECT id FROM orders WHERE rate = (SELECT rate FROM orders WHERE id = 1)", [(1,), (2,)]),
        ("DELETE FROM orders WHERE id = 1", []),
    ):
        if (actual := try_sql(cluster, "acme", sql)) != expected:
            differences.append(f"`{sql}`: expected {expected}, actual {actual}")
    if differences:
        raise BugFound(f"the import of a file of SQLite {version} exited with 0; " + "; ".join(differences))
    return "the tenant answers as its source does"


run_case(run_import_case)
