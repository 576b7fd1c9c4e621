"""`import` accepts a view whose unquoted rowid name changes its meaning, if a common table carries the name into a join.

In Debian's SQLite 3.40.1 the name is an outer column, or with `--alias` an alias. In a tenant it is a table's rowid.
`--control` writes the common table's query in the join itself, and the import refuses that.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=274), Case(bug=274, flags="--alias")]


def check_import(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--worker-threads", 2)
    path = cluster.directory / "app.db"
    prefix, value = ("", "(SELECT oid)") if is_control else ("WITH c AS (SELECT oid AS v)", "(SELECT v FROM c)")
    query = f"SELECT (SELECT {value} FROM tags JOIN prices), (SELECT max(tags.oid) FROM tags) FROM orders"
    if "--alias" in sys.argv:
        query = f"SELECT price AS oid, tags.oid AS id FROM tags JOIN prices WHERE {value} = 5"
    source = sqlite3.connect(path)
    source.executescript(f"""
        CREATE TABLE tags (tag); INSERT INTO tags VALUES ('t'); CREATE VIEW prices AS SELECT 5 AS price;
        CREATE TABLE orders (oid); INSERT INTO orders VALUES (10); CREATE VIEW report AS {prefix} {query}""")
    result = cluster.run_cli("import", "app", path, *cluster.store_flags, check=False)
    if result.returncode:
        assert "rowid" in result.stderr, result.stderr
        return "the import refused the view"
    sql = "SELECT * FROM report"
    expected, actual = source.execute(sql).fetchall(), cluster.execute_sql("app", sql)
    if actual != expected:
        raise BugFound(f"the view has {expected} in the source, and {actual} in the tenant")
    return "the view keeps its meaning"


run_case(check_import)
