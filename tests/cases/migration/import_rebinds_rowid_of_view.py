"""`import` accepts a view or trigger in which the servers' SQLite resolves a `rowid` differently than the source's.

Trigger: Debian's SQLite 3.40.1 gives views and subqueries a rowid. The servers take that name as an outer table's rowid,
an alias or a string. `--sqlite=VERSION` selects a build without such rowids, whose files must keep their meaning too.
Expected: a refusal, or the source's rows. No schema of `USUAL_SCHEMAS` is refused. `--control` uses only those.
"""

import sqlite3

from harness import BugFound, Case, Cluster, run_case
from support.migration import load_requested_sqlite
from support.sql import try_sql

CASES = [
    Case(bug=274),
    Case(bug=274, flags="--sqlite=3.46.1"),
    Case(bug=274, flags="--sqlite=3.50.4"),
]

TABLES = """
CREATE TABLE items (price); INSERT INTO items VALUES (10), (20), (30); CREATE INDEX by_price ON items (price);
CREATE TABLE events (name); CREATE UNIQUE INDEX by_name ON events (name);
CREATE TABLE orders (oid); INSERT INTO orders VALUES (2);
CREATE VIEW prices AS SELECT price FROM items; CREATE VIEW numbered AS SELECT rowid, price FROM items;
CREATE VIRTUAL TABLE search4 USING fts4 (content=items); INSERT INTO search4 (search4) VALUES ('rebuild');
CREATE VIRTUAL TABLE search5 USING fts5 (price); ANALYZE;
"""
DELETE = "DELETE FROM items WHERE rowid IN (SELECT rowid FROM {} WHERE price < 15)"
INSERT_EVENT, INSERT_PRICE = "INSERT INTO events VALUES (1)", "INSERT INTO prices VALUES (1)"


def build_trigger(body: str, event: str = "AFTER INSERT ON events", write: str = INSERT_EVENT) -> tuple[str, str]:
    """Return the definition, and a statement that runs it."""
    return f"CREATE TRIGGER t {event} BEGIN {body}; END", write


def build_view(query: str) -> tuple[str, str]:
    return f"CREATE VIEW v AS {query}", "INSERT INTO items SELECT * FROM v"


USUAL_SCHEMAS = [
    build_trigger(DELETE.format("items")),
    build_trigger(DELETE.format("numbered")),
    build_trigger("INSERT INTO search5 (rowid, price) SELECT rowid, price FROM numbered WHERE rowid = NEW.rowid"),
    build_trigger("DELETE FROM items WHERE EXISTS (SELECT 1 FROM prices WHERE price = 10 * items.rowid + 10)"),
    build_view("SELECT price FROM prices UNION SELECT oid FROM orders ORDER BY oid"),
    build_view("SELECT items.rowid FROM items JOIN prices USING (price)"),
    build_view("SELECT rowid AS rowid FROM items WHERE rowid > 1"),
    build_view('SELECT items."rowid" FROM items WHERE [oid] > 1'),
    build_view("SELECT oid FROM orders JOIN prices WHERE oid = 2 AND 'oid' != 'OID'"),
    build_trigger("DELETE FROM items WHERE EXISTS (SELECT 1 FROM orders, prices WHERE items.price = 10 * oid)"),
    build_trigger("INSERT INTO search5 (rowid, price) SELECT items.rowid, price FROM items JOIN prices USING (price)"),
    build_trigger("DELETE FROM items WHERE rowid IN (SELECT items.rowid FROM items, orders WHERE price = 10)"),
    build_view("SELECT items.rowid AS rowid FROM items JOIN prices USING (price)"),
]
OTHER_SCHEMAS = [
    build_trigger(DELETE.format("prices")),
    build_trigger(DELETE.format("(SELECT price FROM items)")),
    build_trigger(DELETE.format("(SELECT DISTINCT price FROM items)")),
    build_trigger(DELETE.format("(SELECT price FROM items LIMIT 2)")),
    build_trigger("DELETE FROM items WHERE rowid IN (SELECT items.rowid FROM prices AS items)"),
    build_trigger("DELETE FROM items WHERE NOT EXISTS (SELECT 1 FROM prices WHERE price = 20 * rowid)"),
    build_trigger("SELECT count(*) FROM sqlite_stat1; " + DELETE.format("prices")),
    build_trigger("INSERT INTO events VALUES (1) ON CONFLICT (name) DO NOTHING; " + DELETE.format("prices")),
    build_trigger("SELECT * FROM items INDEXED BY by_price WHERE price = 1; " + DELETE.format("prices")),
    build_trigger("INSERT INTO search4 (docid, price) VALUES (9, 1); " + DELETE.format("prices")),
    build_trigger('INSERT INTO items SELECT "rowid" FROM (SELECT price FROM items)'),
    build_trigger(DELETE.format("prices"), "INSTEAD /* comment */ OF INSERT ON prices", INSERT_PRICE),
    build_trigger(DELETE.format("prices"), "AFTER UPDATE OF rowid ON orders", "UPDATE orders SET rowid = 5"),
    build_trigger("DELETE FROM items WHERE rowid = OLD.rowid", "INSTEAD OF DELETE ON prices", "DELETE FROM prices"),
    build_trigger(
        'UPDATE items SET price = NEW.price WHERE rowid = "old" /* comment */ . [_ROWID_]',
        "INSTEAD OF UPDATE ON prices",
        "UPDATE prices SET price = 21 WHERE price = 20",
    ),
    build_view('SELECT "rowid" FROM prices'),
    build_view("SELECT rowid FROM prices"),
    build_view("SELECT price AS oid FROM prices WHERE oid = 10"),
    build_view("SELECT (SELECT oid FROM prices) FROM orders"),
    build_view("SELECT rowid FROM prices, items"),
    build_view("SELECT rowid FROM (SELECT price FROM items), items"),
    build_view("SELECT price AS oid FROM items JOIN prices USING (price) WHERE oid = 10"),
    build_view('SELECT price AS [OID] FROM (SELECT 10 AS price) JOIN items USING (price) WHERE "oid" = 10'),
    build_view('SELECT "rowid" FROM (SELECT 10 AS price) JOIN items USING (price)'),
    build_view("SELECT (SELECT max(oid) FROM items, prices) FROM orders"),
    build_view("SELECT (SELECT max(oid) FROM items, items AS other) FROM orders"),
    build_trigger(
        "DELETE FROM items WHERE rowid IN (SELECT (SELECT max(oid) FROM prices JOIN items USING (price)) FROM orders)"
    ),
    build_view("SELECT (SELECT joined.rowid FROM (orders JOIN prices) AS joined) FROM items"),
    build_view("SELECT (SELECT rowid FROM (orders JOIN prices) AS joined) FROM items"),
    build_trigger(
        "INSERT INTO items SELECT price AS oid FROM items JOIN prices USING (price) WHERE oid = 10 * NEW.oid"
    ),
]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    differences, refusal_count = [], 0
    schemas = USUAL_SCHEMAS + ([] if is_control else OTHER_SCHEMAS)
    for index, (definition, write) in enumerate(schemas):
        tenant, path = f"t{index}", cluster.directory / f"t{index}.db"
        source = sqlite3.connect(path, isolation_level=None)
        source.executescript(TABLES + definition)
        result = cluster.run_cli("import", tenant, path, *cluster.store_flags, check=index < len(USUAL_SCHEMAS))
        if result.returncode != 0:
            assert "rowid of a view or subquery" in result.stderr, result.stderr
            refusal_count += 1
            continue
        try:
            source.execute(write)
        except sqlite3.OperationalError as error:
            assert "no such column" in str(error), error
            continue
        query = "SELECT price FROM items ORDER BY price"
        expected, actual = source.execute(query).fetchall(), try_sql(cluster, tenant, write, query)
        if actual != expected:
            differences.append(f"`{definition}`: expected {expected}, actual {actual}")
    if differences:
        raise BugFound(f"for files of SQLite {sqlite3.sqlite_version}: {'; '.join(differences)}")
    return f"{refusal_count} of {len(schemas)} schemas are refused, and the others keep their meaning"


load_requested_sqlite()
run_case(run_scenario)
