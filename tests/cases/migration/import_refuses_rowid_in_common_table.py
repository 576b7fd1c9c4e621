"""`import` refuses a view whose common table reads the rowid of its only table, if the main query has a join.

The name resolves inside the common table in every version of SQLite. Expected: the import succeeds, as in the previous
release. With `--fts`, the table is an FTS5 table. `--control` qualifies the name.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=274), Case(bug=274, flags="--fts")]


def check_import(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--worker-threads", 2)
    path, table = cluster.directory / "app.db", "search" if "--fts" in sys.argv else "events"
    name = f"{table}.rowid" if is_control else "rowid"
    query = (
        f"SELECT {name} AS id FROM search('paid')"
        if table == "search"
        else f"SELECT max({name}) AS id FROM events GROUP BY kind"
    )
    source = sqlite3.connect(path)
    source.executescript(f"""
        CREATE TABLE events (kind, body); INSERT INTO events VALUES (1, 'new'), (1, 'paid');
        CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search SELECT body FROM events;
        CREATE VIEW selected AS WITH found AS ({query})
            SELECT body FROM found JOIN events ON events.rowid = found.id""")
    result = cluster.run_cli("import", "app", path, *cluster.store_flags, check=False)
    if result.returncode:
        raise BugFound(f"expected the import to succeed, got {result.stderr}")
    assert cluster.execute_sql("app", "SELECT * FROM selected") == source.execute("SELECT * FROM selected").fetchall()
    return "the view has the same rows"


run_case(check_import)
