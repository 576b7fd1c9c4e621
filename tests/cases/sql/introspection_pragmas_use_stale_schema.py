"""Introspection pragmas answer from the stale schema cache of a pooled connection.

Trigger: one stream has a read transaction open while another stream commits a migration. The first stream then
closes, which puts its connection, with the old schema, on top of the pool. `PRAGMA foreign_key_check`,
`foreign_key_list`, `index_list` and `index_info` compile to programs that do not verify the schema cookie when the
cached schema lacks the object, so they return no rows.

Expected: the stream that ran the migration, and any later stream, see its acknowledged tables, indexes and
foreign key violation. The control leaves out the other stream's read transaction.
"""

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=35)]

EXPECTED_ROW_COUNTS = {
    "PRAGMA foreign_key_check": 1,
    "PRAGMA foreign_key_list(child)": 1,
    "PRAGMA index_list(child)": 1,
    "PRAGMA index_info(child_by_parent)": 1,
}


def check_pragmas(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE parent(id INTEGER PRIMARY KEY)",
        "CREATE TABLE child(id INTEGER PRIMARY KEY, parent_id INTEGER)",
        "INSERT INTO child VALUES (1, 404)",
    )
    cluster.wait_for_group("acme")
    reader, migration = cluster.open_stream("acme"), cluster.open_stream("acme")
    if not is_control:
        reader.execute_sql("BEGIN", "SELECT count(*) FROM child")
    migration.execute_sql(
        "ALTER TABLE child ALTER COLUMN parent_id TO parent_id INTEGER REFERENCES parent(id)",
        "CREATE INDEX child_by_parent ON child(parent_id)",
    )
    if not is_control:
        reader.execute_sql("COMMIT", close=True)
    row_counts = {sql: len(migration.execute_sql(sql)) for sql in EXPECTED_ROW_COUNTS}
    if row_counts != EXPECTED_ROW_COUNTS:
        raise BugFound(
            f"on the stream that ran the migration, expected row counts {EXPECTED_ROW_COUNTS}, got {row_counts}"
        )
    return f"row counts {row_counts}"


run_case(check_pragmas)
