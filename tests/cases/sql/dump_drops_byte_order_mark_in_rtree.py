"""A dump of a UTF-16 tenant drops a leading U+FEFF of a text in an R-Tree's auxiliary column.

`--control` stores the text in an ordinary table.
"""

import sqlite3

from harness import BugFound, Case, Cluster, run_case, send_request
from support.tenant import start_tenant_server

CASES = [Case(bug=546)]

QUERY = "SELECT hex(name) FROM places"


def check_dump(cluster: Cluster, is_control: bool) -> str:
    server, path = start_tenant_server(cluster), cluster.directory / "source.db"
    definition = (
        "TABLE places(id, low, high, name)" if is_control else "VIRTUAL TABLE places USING rtree(id, low, high, +name)"
    )
    source = sqlite3.connect(path)
    # An insertion into an R-Tree drops the first of the two marks.
    source.executescript(f"""PRAGMA encoding = 'UTF-16le'; CREATE {definition};
        INSERT INTO places VALUES (1, 2, 3, char(65279, 65279) || 'a')""")
    source.close()
    cluster.run_cli("import", "imported", path, *cluster.store_flags)
    expected = cluster.execute_sql("imported", QUERY)
    status, dump = send_request("GET", f"{server.url}/t/imported/dump")
    assert status == 200, dump
    target = sqlite3.connect(":memory:")
    target.executescript(dump)
    if (actual := target.execute(QUERY).fetchall()) != expected:
        raise BugFound(f"expected {expected} after the load, got {actual}")
    return f"both have {actual}"


run_case(check_dump)
