"""`import` accepts a trigger whose `"rowid"` changes its meaning, if a common table carries the name into a join.

The name is written in a common table after the one with the join, and is resolved inside it. It needs Debian's SQLite 3.40.1.
`--control` writes the same subquery in the query itself, and the import refuses that.
"""

import sqlite3

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=274)]


def check_import(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--worker-threads", 2)
    path = cluster.directory / "app.db"
    query = 'WITH j AS (SELECT (SELECT v FROM c) FROM tags JOIN prices), c AS (SELECT "rowid" AS v) SELECT * FROM j'
    query = 'SELECT (SELECT "rowid") FROM tags JOIN prices' if is_control else query
    source = sqlite3.connect(path, isolation_level=None)
    source.executescript(f"""
        CREATE TABLE tags (tag); INSERT INTO tags VALUES ('t'); CREATE VIEW prices AS SELECT 5 AS price;
        CREATE TABLE events (name); CREATE TABLE log (event_id, label);
        CREATE TRIGGER log_event AFTER INSERT ON events BEGIN
            INSERT INTO log SELECT new.rowid, ({query});
        END""")
    result = cluster.run_cli("import", "app", path, *cluster.store_flags, check=False)
    if result.returncode:
        assert "rowid" in result.stderr, result.stderr
        return "the import refused the trigger"
    write_sql, read_sql = "INSERT INTO events VALUES ('paid')", "SELECT label FROM log"
    source.execute(write_sql)
    expected, actual = source.execute(read_sql).fetchall(), cluster.execute_sql("app", write_sql, read_sql)
    if actual != expected:
        raise BugFound(f"the trigger wrote {expected} in the source, and {actual} in the tenant")
    return "the trigger keeps its meaning"


run_case(check_import)
