"""`import` accepts a view's rowid that the servers' SQLite resolves to something else.

Trigger: a trigger selects the rowid of a view in a subquery, which Debian's SQLite 3.40.1 accepts. In the tenant
the name resolves to the outer table's rowid, so the trigger deletes every row. With `--quoted`, the reference is
`"rowid"`, which becomes a string literal. `--subquery` replaces the view with a subquery. There is no fault.

Expected: the import refuses the file, or the tenant has the source's rows. `--control` uses a table's rowid.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.migration import open_database

CASES = [
    Case(bug=274),
    Case(
        bug=274,
        flags="--subquery",
        expected_failure=r"items has \[\(10,\), \(20,\), \(30,\)\] in the source and \[\] in the tenant$",
    ),
    Case(bug=274, flags="--quoted"),
]

SCHEMA = """
CREATE TABLE items (price);
CREATE TABLE events (name);
INSERT INTO items VALUES (10), (20), (30);
CREATE VIEW prices AS SELECT price FROM items;
CREATE TRIGGER after_event AFTER INSERT ON events BEGIN {statement}; END;
"""


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    relation = "(SELECT price FROM items)" if "--subquery" in sys.argv else "prices"
    if is_control:
        relation = "items"
    statement = f"DELETE FROM items WHERE rowid IN (SELECT rowid FROM {relation} WHERE price < 15)"
    if "--quoted" in sys.argv:
        statement = f'INSERT INTO items SELECT "rowid" FROM {relation} WHERE price < 15'
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript(SCHEMA.format(statement=statement))
    result = cluster.run_cli("import", "acme", path, *cluster.store_flags, check=is_control)
    if result.returncode != 0:
        assert "rowid" in result.stderr, result.stderr
        return f"the import refused the file: {result.stderr.strip()}"
    write_sql, read_sql = "INSERT INTO events VALUES ('first')", "SELECT price FROM items"
    source.execute(write_sql)
    expected_rows = source.execute(read_sql).fetchall()
    actual_rows = cluster.execute_sql("acme", write_sql, read_sql)
    if actual_rows != expected_rows:
        raise BugFound(f"after `{write_sql}`, items has {expected_rows} in the source and {actual_rows} in the tenant")
    return f"the source and the tenant have {actual_rows}"


run_case(run_import_case)
