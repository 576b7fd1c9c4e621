"""After `import --cutover` has exited with 0, the source still acknowledges writes that the tenant lacks.

Trigger, with Python's `sqlite3` module and no schema change or pragma:
1. Incremental blob I/O (`sqlite3_blob_write`) fires no trigger, so it commits to the source.
2. `INSERT OR IGNORE` and `UPDATE OR IGNORE` on an R*Tree table succeed. The shadow table's trigger raises
   `SQLITE_CONSTRAINT`, which the statement's conflict clause ignores, so the row is in neither database.

Expected (M9, M10): each write fails with `this database has moved to pagefill`.
`--control` makes the same changes with a plain `UPDATE` and `INSERT`.
"""

import sqlite3

from harness import BugFound, Case, Cluster, run_case
from support.migration import open_database

CASES = [Case(bug=24)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript("""
        CREATE TABLE files (id INTEGER PRIMARY KEY, body BLOB);
        INSERT INTO files VALUES (1, CAST('old' AS BLOB));
        CREATE VIRTUAL TABLE places USING rtree(id, min_x, max_x);
    """)
    cluster.run_cli("import", *cluster.store_flags, "acme", path, "--cutover")

    def write_blob() -> None:
        with source.blobopen("files", "body", 1) as blob:
            blob.write(b"new")

    writes = {
        "blob write": write_blob,
        "INSERT OR IGNORE": lambda: source.execute("INSERT OR IGNORE INTO places VALUES (1, 2, 3)"),
    }
    if is_control:
        writes = {
            "UPDATE": lambda: source.execute("UPDATE files SET body = CAST('new' AS BLOB)"),
            "INSERT": lambda: source.execute("INSERT INTO places VALUES (1, 2, 3)"),
        }
    acknowledged = []
    for name, write in writes.items():
        try:
            write()
            acknowledged.append(name)
        except sqlite3.Error:
            pass
    sql = "SELECT CAST(body AS TEXT), (SELECT count(*) FROM places) FROM files"
    source_rows, tenant_rows = source.execute(sql).fetchall(), cluster.execute_sql("acme", sql)
    if acknowledged:
        raise BugFound(
            f"expected every write to fail; the source acknowledged {acknowledged}; "
            f"(blob, place count) is {source_rows} in the source and {tenant_rows} in the tenant"
        )
    return "the source refuses both writes"


run_case(run_scenario)
