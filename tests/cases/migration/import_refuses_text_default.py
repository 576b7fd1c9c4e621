"""`import` refuses a text default that every version of SQLite reads alike, because it contains a hex color.

Trigger: `ADD COLUMN settings JSON DEFAULT '{"color":"#1e293b"}'` on a table with rows. Expected: the import succeeds.
`--control` uses the color #0f172a.
"""

import sqlite3

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=253)]


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    path = cluster.directory / "acme.db"
    default_value = '{"color":"#0f172a"}' if is_control else '{"color":"#1e293b"}'
    source = sqlite3.connect(path)
    source.executescript(
        f"""CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO users VALUES (1, 'a');
        ALTER TABLE users ADD COLUMN settings JSON DEFAULT '{default_value}'"""
    )
    sql, expected = "SELECT typeof(settings), settings FROM users", [("text", default_value)]
    assert source.execute(sql).fetchall() == expected
    source.close()
    result = cluster.run_cli("import", "acme", path, *cluster.store_flags, check=False)
    if result.returncode != 0:
        assert "differently" in result.stderr, result.stderr
        raise BugFound(f"the import exited with {result.returncode}: {result.stderr}")
    assert cluster.execute_sql("acme", sql) == expected
    return "the tenant answers as its source does"


run_case(run_import_case)
