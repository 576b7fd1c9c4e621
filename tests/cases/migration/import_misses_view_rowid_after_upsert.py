"""`import` accepts a view's rowid in a trigger that also has an upsert on a unique index.

The trigger deletes no row in the source, and every row in the tenant. There is no fault.
`--indexed` and `--fts4` replace the upsert with `INDEXED BY` and with a write to an FTS4 table without a column list.
`--union` shows the opposite error: a view that uses no rowid is refused.

Expected: the import refuses the file, or the tenant has the source's rows.
`--control` declares the uniqueness in the table, and orders the union by position.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case

CASES = [
    Case(bug=274),
    Case(bug=274, flags="--indexed"),
    Case(bug=274, flags="--fts4"),
    Case(
        bug=274,
        flags="--union",
        expected_failure=r"expected the import to succeed, got .*view merged: older versions of SQLite resolve a name to the rowid of view prices",
    ),
]

SCHEMA = """
CREATE TABLE items (price);
CREATE TABLE events (name);
INSERT INTO items VALUES (10), (20), (30);
CREATE VIEW prices AS SELECT price FROM items;
CREATE TABLE counters (name {constraint}, total);
CREATE UNIQUE INDEX counters_name ON counters (name);
CREATE TABLE orders (oid INTEGER PRIMARY KEY);
"""


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    path = cluster.directory / "acme.db"
    source = sqlite3.connect(path, isolation_level=None)
    source.executescript(SCHEMA.format(constraint="UNIQUE" if is_control else ""))
    statement = "INSERT INTO counters VALUES (new.name, 1) ON CONFLICT (name) DO UPDATE SET total = total + 1"
    if "--indexed" in sys.argv and not is_control:
        statement = "SELECT total FROM counters INDEXED BY counters_name WHERE name = new.name"
    if "--fts4" in sys.argv and not is_control:
        source.execute("CREATE VIRTUAL TABLE search USING fts4(content=events)")
        statement = "INSERT INTO search (docid, name) VALUES (new.rowid, new.name)"
    if "--union" in sys.argv:
        order = "1" if is_control else "oid"
        source.execute(f"CREATE VIEW merged AS SELECT price FROM prices UNION SELECT oid FROM orders ORDER BY {order}")
    else:
        source.execute(
            f"CREATE TRIGGER after_event AFTER INSERT ON events BEGIN {statement}; "
            "DELETE FROM items WHERE rowid IN (SELECT rowid FROM prices WHERE price < 15); END"
        )
    result = cluster.run_cli("import", "acme", path, *cluster.store_flags, check=False)
    if result.returncode != 0:
        assert "rowid" in result.stderr, result.stderr
        if "--union" in sys.argv:
            raise BugFound(f"expected the import to succeed, got {result.stderr}")
        return "the import refused the file"
    write_sql = "INSERT INTO events VALUES ('first')"
    read_sql = f"SELECT price FROM {'merged' if '--union' in sys.argv else 'items'}"
    source.execute(write_sql)
    expected_rows = source.execute(read_sql).fetchall()
    actual_rows = cluster.execute_sql("acme", write_sql, read_sql)
    if actual_rows != expected_rows:
        raise BugFound(f"`{read_sql}` returns {expected_rows} in the source and {actual_rows} in the tenant")
    return f"the source and the tenant have {actual_rows}"


run_case(run_import_case)
