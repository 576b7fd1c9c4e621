"""A dump of a UTF-16 full-text table loses the leading U+FEFF of a text when Debian's SQLite 3.40.1 loads it.

Expected: the loaded text has the tenant's bytes. `--control` stores the text without that character.
"""

import sqlite3

from harness import BugFound, Case, Cluster, run_case
from support.cluster import import_database, start_cluster

CASES = [Case(bug=546)]


def check_dumps(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1)
    text = "'text'" if is_control else "char(65279, 65279) || 'text'"
    query = "SELECT hex(b) FROM search WHERE a MATCH 'word'"
    for module, encoding in (("fts4", "UTF-16be"), ("fts5", "UTF-16le")):
        import_database(
            cluster, module, f"PRAGMA encoding = '{encoding}'", f"CREATE VIRTUAL TABLE search USING {module}(a, b)"
        )
        expected = cluster.execute_sql(module, f"INSERT INTO search VALUES ('word', {text})", query)
        path = cluster.directory / f"{module}-copy.db"
        connection = sqlite3.connect(path, isolation_level=None)
        connection.executescript(cluster.run_cli("shell", module, ".dump", "--url", server.url).stdout)
        connection.close()
        actual = sqlite3.connect(path).execute(query).fetchall()
        if actual != expected:
            raise BugFound(f"expected {expected} in the copy of the {module} table, got {actual}")
    return f"the copies have the tenants' bytes, such as {expected}"


run_case(check_dumps)
