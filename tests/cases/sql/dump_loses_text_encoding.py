"""The copy of a UTF-16 tenant through `.dump | shell` stores other values, and answers differently, without an error.

Trigger: an imported UTF-16 database. A new tenant has UTF-8, and ignores `PRAGMA encoding`.

Expected (docs/sql.md, Dumps): the load fails, and `sqlite3` with `pagefill import` gives equal rows.
`--control` imports the same rows as UTF-8, and its load must succeed.
"""

import sqlite3
import subprocess

from harness import BINARY, BugFound, Case, Cluster, run_case
from support.cluster import import_database, start_cluster

CASES = [Case(bug=483)]

QUERIES = [
    "SELECT name FROM city WHERE name < 'C' ORDER BY name",
    "SELECT name FROM city ORDER BY name LIMIT 1",
    "SELECT byte_count FROM city WHERE name = 'Berlin'",
]


def check_copy(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1)
    import_database(
        cluster,
        "app",
        f"PRAGMA encoding = '{'UTF-8' if is_control else 'UTF-16le'}'",
        "CREATE TABLE city(name TEXT, byte_count AS (length(CAST(name AS BLOB))) STORED)",
        "INSERT INTO city VALUES ('Berlin'), ('Zagreb'), ('\u0141\u00f3d\u017a')",
    )
    cluster.call_admin("PUT", "tenants/copy")
    dump = cluster.run_cli("shell", "app", ".dump", "--url", server.url)
    command, environment = [BINARY, "shell", "copy", "--url", server.url], cluster.build_environment("cli")
    load = subprocess.run(command, input=dump.stdout, env=environment, capture_output=True, text=True, check=False)
    copy_name = "copy"
    if load.returncode != 0:
        assert not is_control, load.stderr
        assert "text encoding is UTF-16le" in load.stderr, load.stderr
        assert cluster.execute_sql("copy", "SELECT name FROM sqlite_schema") == []
        copy_name, path = "imported", cluster.directory / "copy.db"
        connection = sqlite3.connect(path, isolation_level=None)
        connection.executescript(dump.stdout)
        connection.close()
        cluster.run_cli("import", copy_name, path, *cluster.store_flags)
    expected, actual = ([cluster.execute_sql(tenant, sql) for sql in QUERIES] for tenant in ("app", copy_name))
    if actual != expected:
        raise BugFound(f"the copy answers differently: expected {expected!a}, got {actual!a}")
    return "the copy has equal results"


run_case(check_copy)
