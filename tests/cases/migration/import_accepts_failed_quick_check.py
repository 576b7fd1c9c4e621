"""`import` accepts a database that fails `PRAGMA quick_check`, and its tenant gives wrong answers.

Trigger: an index that lacks a row of its table, as a lost page write or a replica that lacks commits leaves it, or
an FTS5 index that lacks a segment. The server's own `quick_check` reports both. The import reads only the findings
under the heading `*** in database main ***`.

Expected (M3, and CHANGELOG.md: "`import` refuses a corrupt database"): exit status 1 with the cause.
`--control` leaves the files intact.
"""

import sqlite3

from harness import BugFound, Case, Cluster, run_case
from support.sql import try_sql

CASES = [Case(bug=46)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    index_path, search_path = cluster.directory / "index.db", cluster.directory / "search.db"
    database = sqlite3.connect(index_path, isolation_level=None)
    database.executescript(
        "CREATE TABLE users (name); CREATE INDEX by_name ON users (name); INSERT INTO users VALUES ('ada')"
    )
    old_index_page = index_path.read_bytes()[8192:12288]
    database.execute("INSERT INTO users VALUES ('bob')").connection.close()
    database = sqlite3.connect(search_path, isolation_level=None)
    database.executescript("CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES ('bob')")
    if not is_control:
        index_path.write_bytes(index_path.read_bytes()[:8192] + old_index_page)
        database.execute("DELETE FROM search_data WHERE id = (SELECT max(id) FROM search_data)")
    database.close()
    queries = {index_path: "SELECT name FROM users WHERE name = 'bob'", search_path: "SELECT * FROM search('bob')"}
    failures = []
    for path, query in queries.items():
        if cluster.run_cli("import", *cluster.store_flags, path.stem, path, check=False).returncode == 0:
            findings = cluster.execute_sql(path.stem, "PRAGMA quick_check")
            if findings != [("ok",)]:
                failures.append(
                    f"quick_check says {findings[0][0]!r} and `{query}` returns {try_sql(cluster, path.stem, query)}"
                )
    if failures:
        raise BugFound(f"expected a refusal; the import exited with 0, and on the tenant {'; '.join(failures)}")
    return "each file was refused or passes quick_check"


run_case(run_scenario)
