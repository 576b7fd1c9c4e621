"""`import --follow` refuses an FTS5 index only after `cutover` has made the source read-only.

Trigger: the content is a view with `round(price, 2)`. After `Following`, SQLite 3.40.1 indexes the first price that
it rounds differently from the servers' version. There is no fault.

Expected: `cutover` refuses while the source still accepts writes. With `--rebuild-fts`, the import succeeds.
`--control` uses a price that both round alike.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.migration import open_database, run_cutover, start_import, start_litestream
from support.processes import read_log

CASES = [Case(bug=254), Case(bug=254, flags="--rebuild-fts")]

SCHEMA = """
CREATE TABLE items (id INTEGER PRIMARY KEY, price REAL);
CREATE VIEW labels AS SELECT id, round(price, 2) AS label FROM items;
CREATE VIRTUAL TABLE search USING fts5(label, content=labels, content_rowid=id);
CREATE TRIGGER after_insert AFTER INSERT ON items BEGIN
    INSERT INTO search (rowid, label) SELECT * FROM labels WHERE id = new.id;
END;
"""


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    path, replica_path = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript(SCHEMA)
    start_litestream(cluster, {path: {"type": "file", "path": str(replica_path)}})
    wait_until(lambda: any(replica_path.glob("ltx/0/*.ltx")), "the first file of the replica")
    flags = ["--rebuild-fts"] if "--rebuild-fts" in sys.argv else []
    process = start_import(cluster, "import", "acme", replica_path, "--follow", *flags)
    wait_until(lambda: "Following" in read_log(cluster, "import"), "the line `Following`")
    source.execute("INSERT INTO items VALUES (1, ?)", (2.5 if is_control else 2.675,))
    cutover = run_cutover(cluster, path, check=is_control or bool(flags))
    if cutover.returncode == 0 and process.wait(60) == 0:
        cluster.execute_sql("acme", "INSERT INTO search (search, rank) VALUES ('integrity-check', 1)")
        return f"the tenant has {cluster.execute_sql('acme', 'SELECT * FROM labels')}"
    assert not flags and "--rebuild-fts" in cutover.stderr + read_log(cluster, "import"), cutover.stderr
    try:
        source.execute("INSERT INTO items VALUES (2, 1)")
    except sqlite3.Error as error:
        raise BugFound(f"the import refused the index, and the source refuses writes: {error}") from None
    return "`cutover` refused the index, and the source accepts writes"


run_case(run_import_case)
