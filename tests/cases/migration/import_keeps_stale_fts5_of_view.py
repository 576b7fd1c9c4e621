"""`import` keeps earlier terms of a REAL that a content view concatenates with text.

Trigger: a period follows the REAL. With `--exponent`, the REAL is printed with an exponent. With `--mixed`, the
same column also has stored text with a long decimal. With `--printf`, the view rounds the REAL with `printf('%.0f')`.
There is no fault.

Expected: the tenant answers as the source does. With any of these options, the import may refuse the file instead.
`--control` concatenates 0.1 + 0.2 with a word.
"""

import random
import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case
from support.migration import open_database
from support.sql import try_sql

CASES = [
    Case(bug=254),
    Case(bug=254, flags="--exponent"),
    Case(bug=254, flags="--mixed"),
    Case(
        bug=254,
        flags="--printf",
        expected_failure=r"checksum mismatch[^;]*; `SELECT rowid [^`]*`: expected \[\], actual \[\(1,\), \(2,\)\]; [^;]*missing row 1 from content table",
    ),
]

SCHEMA = """
CREATE TABLE orders (id INTEGER PRIMARY KEY, total REAL, note TEXT);
CREATE VIEW documents AS SELECT id, 'Total ' || {expression} || note AS body FROM orders;
CREATE VIRTUAL TABLE search USING fts5(body, content=documents, content_rowid=id);
CREATE VIRTUAL TABLE terms USING fts5vocab(search, row);
CREATE TRIGGER after_insert AFTER INSERT ON orders BEGIN
    INSERT INTO search (rowid, body) SELECT id, body FROM documents WHERE id = new.id;
END;
CREATE TRIGGER before_delete BEFORE DELETE ON orders BEGIN
    INSERT INTO search (search, rowid, body) SELECT 'delete', id, body FROM documents WHERE id = old.id;
END;
"""


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    if is_control:
        rows = [(0.1 + 0.2, " usd")]
    elif "--printf" in sys.argv:
        rows = [(0.49999999999999994, " usd"), (2.4999999999999996, " usd")]
    elif "--exponent" in sys.argv:
        generator = random.Random(1)
        rows = [(generator.random() * 1e-5, " mol") for _ in range(300)]
    else:
        rows = [(0.1 + 0.2, " at 37.774929500000006" if "--mixed" in sys.argv else ".")]
    path = cluster.directory / "acme.db"
    source = open_database(path)
    expression = "printf('%.0f', total)" if "--printf" in sys.argv else "total"
    source.executescript(SCHEMA.format(expression=expression))
    source.executemany("INSERT INTO orders (total, note) VALUES (?, ?)", rows)
    query = " OR ".join(f'"{term}"' for (term,) in source.execute("SELECT term FROM terms"))
    may_refuse = not is_control and any(flag in sys.argv for flag in ("--exponent", "--mixed", "--printf"))
    result = cluster.run_cli("import", "acme", path, *cluster.store_flags, check=not may_refuse)
    if result.returncode != 0:
        assert "their original text is unknown" in result.stderr, result.stderr
        return "the import refused the file"
    differences = []
    for sql in (
        "INSERT INTO search (search, rank) VALUES ('integrity-check', 1)",
        "DELETE FROM orders",
        f"SELECT rowid FROM search WHERE search MATCH '{query}'",
        f"SELECT body FROM search WHERE search MATCH '{query}'",
    ):
        expected, actual = source.execute(sql).fetchall(), try_sql(cluster, "acme", sql)
        if actual != expected:
            differences.append(f"`{sql[:70]}`: expected {expected}, actual {actual}")
    if differences:
        raise BugFound(f"the import of a file of SQLite {sqlite3.sqlite_version} succeeded; " + "; ".join(differences))
    return "the tenant answers as its source does"


run_case(run_import_case)
