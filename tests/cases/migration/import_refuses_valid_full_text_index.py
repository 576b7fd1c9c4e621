"""`import` refuses intact databases with full-text tables as corrupt. The previous release imports them.

Triggers: an FTS5 table that holds a REAL and was written by an SQLite that prints 15 digits (Python's 3.40.1), and
an FTS4 table with external content that indexes only some of the rows. Both pass the writer's `integrity_check`.

Expected (M2, M3): exit status 0, and a tenant that answers the search. `--control` stores text and indexes all rows.
"""

from harness import BugFound, Case, Cluster, run_case
from support.migration import open_database

CASES = [Case(bug=118)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    schemas = {
        "real": f"""CREATE VIRTUAL TABLE search USING fts5 (name, price);
            INSERT INTO search VALUES ('lamp', {"'0.3'" if is_control else "0.1 + 0.2"})""",
        "partial": f"""CREATE TABLE posts (id INTEGER PRIMARY KEY, name, is_published);
            CREATE VIRTUAL TABLE search USING fts4 (content='posts', name);
            INSERT INTO posts VALUES (1, 'lamp', 1), (2, 'draft', {int(is_control)});
            INSERT INTO search (docid, name) SELECT id, name FROM posts WHERE is_published""",
    }
    failures = {}
    for tenant, schema in schemas.items():
        path = cluster.directory / f"{tenant}.db"
        source = open_database(path)
        source.executescript(schema)
        assert source.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        if tenant == "real":
            source.execute("INSERT INTO search (search) VALUES ('integrity-check')")
        source.close()
        result = cluster.run_cli("import", *cluster.store_flags, tenant, path, check=False)
        if result.returncode != 0:
            failures[tenant] = result.stderr.strip()
        else:
            assert cluster.execute_sql(tenant, "SELECT name FROM search WHERE search MATCH 'lamp'") == [("lamp",)]
    if failures:
        raise BugFound(f"expected exit status 0; got {failures}")
    return "both tenants answer the search"


run_case(run_scenario)
