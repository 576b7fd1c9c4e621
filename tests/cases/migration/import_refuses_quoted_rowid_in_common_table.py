"""`import` refuses a view whose common table reads the `"rowid"` of its only table, if the statement has a join.

Query builders quote every name. With `--outside`, the join is in the common table, and the name in the main query.
Expected: the import succeeds, as in the previous release. `--control` leaves the quotes out.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=274), Case(bug=274, flags="--outside")]


def check_import(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--worker-threads", 2)
    path, name = cluster.directory / "app.db", "rowid" if is_control else '"rowid"'
    search = f"SELECT {name} AS id FROM search('paid')"
    query = f"WITH found AS ({search}) SELECT body FROM found JOIN events ON events.rowid = found.id"
    if "--outside" in sys.argv:
        query = f"""WITH named AS (SELECT events.rowid AS id, name FROM events JOIN kinds USING (kind))
            SELECT name FROM named WHERE id IN ({search})"""
    source = sqlite3.connect(path)
    source.executescript(f"""
        CREATE TABLE events (kind, body); INSERT INTO events VALUES (1, 'new'), (1, 'paid');
        CREATE TABLE kinds (kind, name); INSERT INTO kinds VALUES (1, 'order');
        CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search SELECT body FROM events;
        CREATE VIEW selected AS {query}""")
    result = cluster.run_cli("import", "app", path, *cluster.store_flags, check=False)
    if result.returncode:
        raise BugFound(f"expected the import to succeed, got {result.stderr}")
    assert cluster.execute_sql("app", "SELECT * FROM selected") == source.execute("SELECT * FROM selected").fetchall()
    return "the view has the same rows"


run_case(check_import)
