"""`PRAGMA integrity_check` on a new stream reports an intact FTS5 table as corrupt.

Trigger: two clients overlap, so the owner has two pooled connections. One searches an FTS5 table, and the
other then inserts into it. A third client runs `PRAGMA integrity_check` on a new stream. There is no fault.

Expected: "ok", as on a new SQLite connection.
Actual: an FTS5 corruption message. The pooled connection still caches the index structure from before the insert.

`--control` ends the search before the insert, so that one connection serves all three clients.
"""

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=35)]


def check_integrity(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/notes")
    cluster.execute_sql(
        "notes", "CREATE VIRTUAL TABLE documents USING fts5(body)", "INSERT INTO documents VALUES ('alpha')"
    )

    reader = cluster.open_stream("notes")
    reader.execute_sql("BEGIN", "SELECT rowid FROM documents WHERE documents MATCH 'alpha'")
    if is_control:
        reader.execute_sql("COMMIT", close=True)
    cluster.execute_sql("notes", "INSERT INTO documents VALUES ('beta')")
    if not is_control:
        reader.execute_sql("COMMIT", close=True)

    results = [cluster.execute_sql("notes", f"PRAGMA {name}") for name in ("integrity_check", "quick_check")]
    # A search makes the connection read the index structure again.
    later_result = cluster.execute_sql(
        "notes", "SELECT rowid FROM documents WHERE documents MATCH 'beta'", "PRAGMA integrity_check"
    )
    if results != [[("ok",)]] * 2:
        raise BugFound(
            f"expected ok from integrity_check and quick_check, got {results}; after a search: {later_result}"
        )
    return "both checks returned ok"


run_case(check_integrity)
