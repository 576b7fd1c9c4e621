"""After a cutover, an application that uses SQLite's defensive mode cannot read its database at all.

Trigger: the source has an FTS5 table (any virtual table with shadow tables does it), and the application sets
`SQLITE_DBCONFIG_DEFENSIVE`, as better-sqlite3 does by default. The cutover puts triggers on the shadow tables,
and a recent SQLite in that mode refuses to load such a schema. Needs `pip install apsw`.

Expected (M9): "Reads of the source still work". `--control` leaves the FTS5 table out.
"""

import apsw

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=24)]


def open_application(path: str) -> apsw.Connection:
    connection = apsw.Connection(path)
    connection.config(apsw.SQLITE_DBCONFIG_DEFENSIVE, 1)
    return connection


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    path = str(cluster.directory / "acme.db")
    application = open_application(path)
    application.pragma("journal_mode", "wal")
    application.execute("CREATE TABLE users (name TEXT); INSERT INTO users VALUES ('ada')")
    if not is_control:
        application.execute("CREATE VIRTUAL TABLE search USING fts5(body)")
    cluster.run_cli("import", *cluster.store_flags, "acme", path, "--cutover")
    errors = {}
    for name, connection in (("open connection", application), ("new connection", open_application(path))):
        try:
            assert list(connection.execute("SELECT name FROM users")) == [("ada",)]
        except apsw.Error as error:
            errors[name] = repr(error)
    if errors:
        raise BugFound(
            f"expected `SELECT name FROM users` to work with SQLite {apsw.sqlite_lib_version()}; got {errors}"
        )
    return "the source is readable after the cutover"


run_case(run_scenario)
