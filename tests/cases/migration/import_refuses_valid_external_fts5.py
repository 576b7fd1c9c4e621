"""`import` refuses an intact FTS5 index of external content, and says that it differs from that content.

Trigger: SQLite 3.40.1 has indexed a row with two Unix timestamps near a rounding tie, of which it rounds one
inexactly. With `--view`, the content is a view of a REAL and of a TEXT column that contains a long decimal.
`--late` writes the row during `import --follow`, so that the refusal follows the fence. There is no fault.

Expected: the import succeeds. `--control` gives the second column a short value.
"""

import sqlite3
import sys
import time

from harness import BugFound, Case, Cluster, run_case
from support.migration import open_database, start_import, start_litestream, sync_litestream
from support.processes import read_log

CASES = [
    Case(bug=254),
    Case(bug=254, flags="--view"),
    Case(bug=254, flags="--late"),
]

TIMESTAMPS = (1720980513.765625, 1723661700.534065)
SCHEMA = """
CREATE TABLE events (id INTEGER PRIMARY KEY, first REAL, second {second_type});
CREATE VIEW event_view AS SELECT * FROM events;
CREATE VIRTUAL TABLE search USING fts5(first, second, content={content}, content_rowid=id);
CREATE TRIGGER after_insert AFTER INSERT ON events BEGIN
    INSERT INTO search (rowid, first, second) VALUES (new.id, new.first, new.second);
END;
"""


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    if "--view" in sys.argv:
        content, second_type, (first, second) = "event_view", "TEXT", (0.1 + 0.2, "at 37.774929500000006 N")
    else:
        content, second_type, (first, second) = "events", "REAL", TIMESTAMPS
    path, replica_path = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript(SCHEMA.format(content=content, second_type=second_type))

    def insert_row() -> None:
        source.execute("INSERT INTO events VALUES (1, ?, ?)", (first, 1.5 if is_control else second))
        source.execute("INSERT INTO search (search, rank) VALUES ('integrity-check', 1)")

    if "--late" in sys.argv:
        start_litestream(cluster, {path: {"type": "file", "path": str(replica_path)}})
        sync_litestream(cluster, path)
        process = start_import(cluster, "import", "acme", replica_path, "--follow")
        time.sleep(3)
        assert process.poll() is None, read_log(cluster, "import")
        insert_row()
        cluster.run_cli("cutover", path)
    else:
        insert_row()
        process = start_import(cluster, "import", "acme", path)
    if process.wait(60) != 0:
        try:
            source.execute("INSERT INTO events VALUES (2, 1, 1)")
            source_state = "accepts writes"
        except sqlite3.Error as error:
            source_state = f"refuses writes ({error})"
        raise BugFound(f"the import failed, and the source {source_state}: {read_log(cluster, 'import')[-500:]}")
    return f"the tenant has {cluster.execute_sql('acme', 'SELECT * FROM events')}"


run_case(run_import_case)
