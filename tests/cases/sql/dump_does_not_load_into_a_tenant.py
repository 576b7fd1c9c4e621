"""A tenant's dump fails with SQLITE_AUTH in another tenant if it has a virtual table.

Expected: the dump loads into a tenant and into the `sqlite3` shell, and both give the source's results, also after
further writes. The external-content index deliberately holds other text than its table.
"""

import contextlib
import sqlite3
import subprocess

from harness import BugFound, Case, Cluster, run_case, send_request
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case()]

TEXT = "'agreed Pages ' || id || ' of ' || (id % 7) || ' caf\u00e9s'"
DECLARATIONS = {
    "three": "fts3(body)",
    "four": "fts4(body, tokenize=porter)",
    "four_contentless": "fts4(body, content='', tokenize=porter)",
    "four_external": "fts4(content=notes, tokenize=unicode61)",
    "five": "fts5(body, prefix=2)",
    "five_contentless": "fts5(body, content='', tokenize=porter)",
    "five_external": "fts5(body, content=notes, tokenize=trigram)",
}
SCHEMA = [
    "CREATE TABLE notes (id INTEGER PRIMARY KEY AUTOINCREMENT, body)",
    "WITH ids(id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM ids LIMIT 500) INSERT INTO notes SELECT id, id FROM ids",
    "CREATE INDEX by_body ON notes (body)",
    "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)",
    "INSERT INTO boxes SELECT id, id / 3.0, id FROM notes",
    *(f"CREATE VIRTUAL TABLE {name} USING {module}" for name, module in DECLARATIONS.items()),
    *(f"INSERT INTO {name} (rowid, body) SELECT id, {TEXT} FROM notes" for name in DECLARATIONS),
    "DELETE FROM notes WHERE id = 500",
    "ANALYZE",
]
WRITES = [
    "INSERT INTO notes (body) VALUES ('new')",
    *(f"INSERT INTO {name} (rowid, body) VALUES (501, 'Agreed pages 3')" for name in DECLARATIONS),
]
QUERIES = [
    "SELECT max(id) FROM notes",
    "SELECT tbl, idx, stat FROM sqlite_stat1 ORDER BY 1, 2",
    "SELECT name, sql FROM sqlite_schema ORDER BY 1",
    "SELECT id, low FROM boxes WHERE low < 9 ORDER BY 1",
    *(
        f"SELECT rowid FROM {name} WHERE {name} MATCH '{query}' ORDER BY 1"
        for name in DECLARATIONS
        for query in ('"agreed pages 3"', "caf*")
    ),
]


def check_dump(cluster: Cluster, _is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server, *_ = cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    for tenant in ("source", "target"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    cluster.execute_sql("source", *SCHEMA)
    url = f"http://{server.host}:8080/t"
    status, dump = send_request("GET", f"{url}/source/dump")
    assert status == 200, dump
    requests = [{"type": "sequence", "sql": dump}, {"type": "close"}]
    _, response = send_request("POST", f"{url}/target/v3/pipeline", {"requests": requests})
    result = response["results"][0]
    if "error" in result:
        raise BugFound(f"expected the dump to load, got {result['error']}")
    path = cluster.directory / "copy.sqlite"
    subprocess.run(["sqlite3", "-bail", path], input=dump.encode(), check=True)
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as copy:
        for sql in WRITES + QUERIES:
            expected = cluster.execute_sql("source", sql)
            assert expected or sql in WRITES, sql
            for name, actual in (
                ("tenant", cluster.execute_sql("target", sql)),
                ("file", copy.execute(sql).fetchall()),
            ):
                if actual != expected:
                    raise BugFound(f"expected {expected} from {sql} in the {name}, got {actual}")
    return f"a dump of {len(dump)} characters gave the same results"


run_case(check_dump)
