"""One long decimal in stored text makes a cutover read a whole FTS5 index twice while writes are stopped.

Trigger: the content is a view, and one of its 100,000 rows has a TEXT with a decimal of 17 digits. The database has
no REAL and no NUL, and nothing is stale. There is no fault.

Expected: a pause below MAX_PAUSE_SECONDS. `--control` uses a short decimal. With `--stale`, the concurrent writer
inserts text with NUL, which the import must index again.
"""

import random
import sqlite3
import sys
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.migration import open_database, start_import
from support.processes import read_log

CASES = [
    Case(bug=254),
    Case(bug=254, flags="--stale"),
]

RESOURCES = Resources(cores=2)

ROW_COUNT, MAX_PAUSE_SECONDS = 100_000, 4
SCHEMA = """
CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
CREATE VIEW documents AS SELECT id, body FROM notes;
CREATE VIRTUAL TABLE search USING fts5(body, content=documents, content_rowid=id, tokenize=trigram);
CREATE TRIGGER after_insert AFTER INSERT ON notes BEGIN
    INSERT INTO search (rowid, body) VALUES (new.id, new.body);
END;
"""


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    path, generator = cluster.directory / "acme.db", random.Random(1)
    source = open_database(path)
    source.executescript(SCHEMA + "CREATE TEMP TABLE staged (body); BEGIN")
    words = [generator.randbytes(3).hex() for _ in range(2000)]
    rows = ((" ".join(generator.choices(words, k=40)),) for _ in range(ROW_COUNT))
    source.executemany("INSERT INTO staged VALUES (?)", rows)
    source.execute("INSERT INTO staged VALUES (?)", ("at 37.77" if is_control else "at 37.774929500000006",))
    source.executescript("INSERT INTO notes (body) SELECT body FROM staged; PRAGMA wal_checkpoint(TRUNCATE)")
    process = start_import(cluster, "import", "acme", path, "--cutover")
    row_count, body = ROW_COUNT + 1, "late\0text" if "--stale" in sys.argv else "late text"
    try:
        while process.poll() is None:
            source.execute("INSERT INTO notes (body) VALUES (?)", (body,))
            row_count, committed_at = row_count + 1, time.monotonic()
            time.sleep(0.02)
    except sqlite3.Error:
        pass
    assert process.wait(200) == 0, read_log(cluster, "import")
    pause_seconds = time.monotonic() - committed_at
    actual = cluster.execute_sql("acme", "SELECT count(*), max(rowid) FROM search WHERE search MATCH 'text'")
    if actual != (expected := [(row_count - ROW_COUNT - 1, row_count)]):
        raise BugFound(f"expected {expected}, actual {actual}")
    summary = f"writes were stopped for {pause_seconds:.1f} s in a database of {path.stat().st_size // 10**6} MB"
    if pause_seconds > MAX_PAUSE_SECONDS:
        raise BugFound(summary)
    return summary


run_case(run_import_case)
