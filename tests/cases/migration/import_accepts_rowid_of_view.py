"""`import` accepts a view and a trigger that use a view's rowid, and both fail in the tenant.

Trigger: the source's SQLite accepts that reference, as Debian's 3.40.1 does. There is no fault.

Expected: the import refuses the file, or the tenant runs both statements. `--control` uses a table's rowid.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.migration import open_database
from support.sql import try_sql

CASES = [Case(bug=274)]

SCHEMA = """
CREATE TABLE items (price);
CREATE TABLE audit (item_id, price);
CREATE VIEW prices AS SELECT price FROM items;
CREATE VIEW report AS SELECT rowid AS id, price FROM {relation};
CREATE TRIGGER after_insert AFTER INSERT ON items BEGIN INSERT INTO audit SELECT rowid, price FROM {relation}; END;
"""


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript(SCHEMA.format(relation="items" if is_control else "prices"))
    statements = ["INSERT INTO items VALUES (1)", "SELECT price FROM report"]
    for sql in statements:
        source.execute(sql).fetchall()
    result = cluster.run_cli("import", "acme", path, *cluster.store_flags, check=is_control)
    if result.returncode != 0:
        assert "view report" in result.stderr and "a trigger of items" in result.stderr, result.stderr
        return f"the import refused the file: {result.stderr.strip()}"
    results = {sql: try_sql(cluster, "acme", sql) for sql in statements}
    errors = [f"`{sql}`: {error}" for sql, error in results.items() if isinstance(error, RequestError)]
    if errors:
        raise BugFound("statements that succeed in the source fail in the tenant: " + "; ".join(errors))
    return "the tenant runs the source's statements"


run_case(run_import_case)
