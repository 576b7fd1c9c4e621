"""`import` accepts an intact file whose rows have other values in the tenant, where a plain index is then corrupt.

Trigger: SQLite 3.40.1 has run `ADD COLUMN fee VARCHAR(20) DEFAULT 0.00`. It reads '0.00' for the rows that precede
the column, and indexes that text. The servers' SQLite reads '0.0'. There is no fault.

Expected: the import refuses the file, or the tenant answers as the source does. `--control` quotes the default.
`--cutover` passes that option to the import.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case
from support.migration import open_database
from support.sql import try_sql

CASES = [Case(bug=253)]

STATEMENTS = (
    "SELECT * FROM orders",
    "SELECT id FROM orders WHERE fee = (SELECT fee FROM orders WHERE id = 1)",
    "PRAGMA integrity_check",
    "DELETE FROM orders WHERE id = 1",
    "UPDATE orders SET fee = '2.50' WHERE id = 2",
)


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1)
    path = cluster.directory / "acme.db"
    source, reference = open_database(path), sqlite3.connect(":memory:")
    default_value = "'0.00'" if is_control else "0.00"
    source.executescript(
        "CREATE TABLE orders (id INTEGER PRIMARY KEY, item TEXT); INSERT INTO orders VALUES (1, 'a'), (2, 'b');"
        f"ALTER TABLE orders ADD COLUMN fee VARCHAR(20) DEFAULT {default_value}; CREATE INDEX by_fee ON orders (fee)"
    )
    assert source.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    source.backup(reference)
    flags = ["--cutover"] if "--cutover" in sys.argv else []
    result = cluster.run_cli("import", "acme", path, *flags, *cluster.store_flags, check=is_control)
    if result.returncode != 0:
        return f"the import refused the file: {result.stderr}"
    differences = []
    for sql in STATEMENTS:
        expected, actual = reference.execute(sql).fetchall(), try_sql(cluster, "acme", sql)
        if actual != expected:
            differences.append(f"`{sql}`: expected {expected}, actual {actual}")
    if differences:
        raise BugFound(
            f"the import of a file of SQLite {sqlite3.sqlite_version} exited with 0 and stderr {result.stderr!r}; "
            + "; ".join(differences)
        )
    return "the tenant answers as its source does"


run_case(run_import_case)
