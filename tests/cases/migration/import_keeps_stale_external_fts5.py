"""`import` accepts an external-content FTS5 index that the servers tokenize differently.

Trigger: SQLite 3.40.1 has indexed text that contains NUL with the trigram tokenizer, or, with `--real`, a REAL of
17 digits with the default tokenizer. There is no fault. With `--contentless`, the index names no content.
`--exponent` uses a REAL above 1e30. With `--no-sizes`, the index stores neither offsets nor numbers of terms.

Expected: the tenant answers as the source does. `--control` uses plain values.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case
from support.migration import open_database
from support.sql import try_sql

CASES = [
    Case(bug=254),
    Case(bug=254, flags="--real"),
    Case(
        bug=254,
        flags="--contentless --real",
        expected_failure=r"succeeded; `SELECT rowid [^`]*`: expected \[\], actual \[\(1,\)\]$",
    ),
    Case(
        bug=254,
        flags="--exponent",
        expected_failure=r"checksum mismatch[^;]*; `SELECT rowid [^`]*`: expected \[\], actual \[\(1,\)\]$",
    ),
    Case(bug=254, flags="--no-sizes", expected_failure=r"`UPDATE notes [^`]*`: expected \[\], actual SQLITE_CORRUPT"),
    Case(
        bug=254,
        flags="--contentless",
        expected_failure=r"succeeded; `UPDATE notes [^`]*`: expected \[\], actual SQLITE_CORRUPT[^;]*; `SELECT rowid [^`]*`: expected \[\], actual \[\(1,\)\]$",
    ),
]

SCHEMA = """
CREATE TABLE notes (id INTEGER PRIMARY KEY, body);
CREATE VIRTUAL TABLE search USING fts5(body, {content}, tokenize={tokenizer});
CREATE TRIGGER after_insert AFTER INSERT ON notes BEGIN
    INSERT INTO search (rowid, body) VALUES (new.id, new.body);
END;
CREATE TRIGGER after_update AFTER UPDATE ON notes BEGIN
    INSERT INTO search (search, rowid, body) VALUES ('delete', old.id, old.body);
    INSERT INTO search (rowid, body) VALUES (new.id, new.body);
END;
"""


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1)
    if "--real" in sys.argv:
        tokenizer, term, value = "unicode61", "3", 0.3 if is_control else 0.1 + 0.2
    elif "--exponent" in sys.argv:
        tokenizer, term, value = "unicode61", "93183730380057e", 0.3 if is_control else 5.931837303800575e199
    elif "--no-sizes" in sys.argv:
        tokenizer, term, value = "trigram, detail=none, columnsize=0", "aaa", "aaa" if is_control else "aaa\0aaa"
    else:
        tokenizer, term, value = "trigram", "hello", "hello a bcd" if is_control else "hello a\0bcd"
    path = cluster.directory / "acme.db"
    source = open_database(path)
    content = "content=''" if "--contentless" in sys.argv else "content=notes, content_rowid=id"
    source.executescript(SCHEMA.format(content=content, tokenizer=tokenizer))
    source.execute("INSERT INTO notes VALUES (1, ?)", (value,))
    cluster.run_cli("import", "acme", path, *cluster.store_flags)
    differences = []
    for sql in (
        "INSERT INTO search (search, rank) VALUES ('integrity-check', 1)",
        "UPDATE notes SET body = 'replaced'",
        f"SELECT rowid FROM search WHERE search MATCH '{term}'",
    ):
        expected, actual = source.execute(sql).fetchall(), try_sql(cluster, "acme", sql)
        if actual != expected:
            differences.append(f"`{sql}`: expected {expected}, actual {actual}")
    if differences:
        raise BugFound(f"the import of a file of SQLite {sqlite3.sqlite_version} succeeded; " + "; ".join(differences))
    return "the tenant answers as its source does"


run_case(run_import_case)
