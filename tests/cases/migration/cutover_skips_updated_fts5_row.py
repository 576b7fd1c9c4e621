"""A cutover skips an FTS5 row that was updated during the import, and activates a tenant with a stale index.

Trigger: the content view has `round(price, 2)`. During the upload, SQLite 3.40.1 changes one price from 2.67 to
2.675 and indexes "2.68". The servers' SQLite computes "2.67" for both, so the row's fingerprint is unchanged.

Expected: the import refuses the index, as 287791b does, or the tenant's index matches its content.
`--control` sets the price to 2.671.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.migration import open_database, start_import
from support.processes import read_log
from support.sql import try_sql

CASES = [Case(bug=254)]

SCHEMA = """
CREATE TABLE products (id INTEGER PRIMARY KEY, name TEXT, price REAL);
CREATE VIEW documents AS SELECT id, name, round(price, 2) AS price FROM products;
CREATE VIRTUAL TABLE search USING fts5(name, price, content=documents, content_rowid=id);
CREATE TRIGGER after_insert AFTER INSERT ON products BEGIN
    INSERT INTO search (rowid, name, price) SELECT * FROM documents WHERE id = new.id; END;
CREATE TRIGGER before_update BEFORE UPDATE ON products BEGIN
    INSERT INTO search (search, rowid, name, price) SELECT 'delete', * FROM documents WHERE id = old.id; END;
CREATE TRIGGER after_update AFTER UPDATE ON products BEGIN
    INSERT INTO search (rowid, name, price) SELECT * FROM documents WHERE id = new.id; END;
WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 1000)
INSERT INTO products SELECT id, 'product', iif(id = 900, 2.67, 19.99) FROM ids;
"""


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript(SCHEMA)
    # The delay only makes the upload last as long as that of a larger database.
    cluster.set_store_faults({"kind": "slow", "delay_ms": 4000, "client": "import", "key_contains": "/layers/"})
    process = start_import(cluster, "import", "acme", path, "--cutover")
    time.sleep(2.5)
    source.execute("UPDATE products SET price = ? WHERE id = 900", (2.671 if is_control else 2.675,))
    if process.wait(120) != 0:
        assert not is_control and "full-text index" in read_log(cluster, "import"), read_log(cluster, "import")
        return "the import refused the index"
    differences = []
    for sql in (
        "INSERT INTO search (search, rank) VALUES ('integrity-check', 1)",
        "UPDATE products SET price = 5.5 WHERE id = 900",
        "SELECT rowid, price FROM search WHERE search MATCH '68'",
    ):
        if (actual := try_sql(cluster, "acme", sql)) != []:
            differences.append(f"`{sql}`: expected [], actual {actual}")
    if differences:
        raise BugFound("the import exited with 0; " + "; ".join(differences))
    return "the tenant's index matches its content"


run_case(run_import_case)
