"""One formatted value without terms makes a cutover compare a whole intact FTS5 index while writes are stopped.

Trigger: the content view has `coalesce(round(price, 2), '-')`, and row 10 has no price and "2.5 inch" in its body.
Expected: a pause below MAX_PAUSE_SECONDS. `--control` gives that row a price.
"""

import random
import re
import sqlite3
import time
from pydoc_data.topics import topics

from harness import BugFound, Case, Cluster, Resources, run_case
from support.migration import open_database, start_import
from support.processes import read_log

CASES = [Case(bug=254)]

RESOURCES = Resources(cores=2)

ROW_COUNT, MAX_PAUSE_SECONDS = 100_000, 4
SCHEMA = """
CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT, price REAL);
CREATE TABLE events (id INTEGER PRIMARY KEY);
CREATE VIEW documents AS SELECT id, body, coalesce(round(price, 2), '-') AS price FROM notes;
CREATE VIRTUAL TABLE search USING fts5(body, price, content=documents, content_rowid=id);
BEGIN
"""


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    path, generator = cluster.directory / "acme.db", random.Random(1)
    source = open_database(path)
    source.executescript(SCHEMA)
    words = re.findall("[a-z]+", " ".join(topics.values()))
    for rowid in range(1, ROW_COUNT + 1):
        body, price = " ".join(generator.choices(words, k=100)), generator.randrange(10_000) / 100
        body += " 2.5 inch" if rowid == 10 else ""
        source.execute(
            "INSERT INTO notes VALUES (?, ?, ?)", (rowid, body, price if is_control or rowid != 10 else None)
        )
    source.executescript("INSERT INTO search (search) VALUES ('rebuild'); PRAGMA wal_checkpoint(TRUNCATE)")
    started_at = time.monotonic()
    process = start_import(cluster, "import", "acme", path, "--cutover")
    try:
        while process.poll() is None:
            source.execute("INSERT INTO events DEFAULT VALUES")
            committed_at = time.monotonic()
            time.sleep(0.02)
    except sqlite3.Error:
        pass
    assert process.wait(400) == 0, read_log(cluster, "import")
    pause_seconds, total_seconds = time.monotonic() - committed_at, time.monotonic() - started_at
    assert "indexing rows again" not in read_log(cluster, "import")
    summary = f"writes were stopped for {pause_seconds:.1f} s of an import of {total_seconds:.1f} s"
    if pause_seconds > MAX_PAUSE_SECONDS:
        raise BugFound(summary)
    return summary


run_case(run_import_case)
