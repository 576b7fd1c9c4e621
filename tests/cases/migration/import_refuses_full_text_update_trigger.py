"""`import` refuses a common trigger that keeps a full-text index current, although its `rowid` is unambiguous.

The check takes `AFTER UPDATE ON notes BEGIN DELETE FROM` for the join of an `UPDATE ... FROM`.
`--control` qualifies the `rowid` with its table.
"""

import sqlite3

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=512)]

SCHEMA = """
    CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT);
    CREATE VIRTUAL TABLE notes_search USING fts5(body);
    CREATE TRIGGER notes_update AFTER UPDATE ON notes BEGIN
        DELETE FROM notes_search WHERE {rowid} = old.id;
        INSERT INTO notes_search(rowid, body) VALUES (new.id, new.body);
    END;
"""


def check_import(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    path = cluster.directory / "source.sqlite"
    connection = sqlite3.connect(path)
    connection.executescript(SCHEMA.format(rowid="notes_search.rowid" if is_control else "rowid"))
    connection.close()
    result = cluster.run_cli("import", "app", path, *cluster.store_flags, check=False)
    if result.returncode != 0:
        raise BugFound(f"expected an import, got {result.stderr[-400:]}")
    return "the database was imported"


run_case(check_import)
