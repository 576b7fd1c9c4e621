"""Cuts over a database whose application writes to an FTS5 index, and prints how long writes were stopped.

The content is a table, or a view with `--view`. With `--stale`, the application indexes a REAL that the servers' SQLite
prints differently, and the import has `--rebuild-fts`. `--rows=N` sets the number of rows of 40 words.
Expected: the tenant finds every row that the application has committed.
"""

import random
import sqlite3
import sys
import time

from harness import BugFound, Case, Cluster, run_case
from support.migration import open_database, start_import
from support.processes import read_log

CASES = [Case(bug=254), Case(bug=254, flags="--view"), Case(bug=254, flags="--stale")]

SCHEMA = """
CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT, label);
CREATE VIEW documents AS SELECT * FROM notes;
CREATE VIRTUAL TABLE search USING fts5(body, label, content={content}, content_rowid=id);
"""
TRIGGER = """
CREATE TRIGGER after_insert AFTER INSERT ON notes BEGIN
    INSERT INTO search (rowid, body, label) VALUES (new.id, new.body, new.label);
END;
"""


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    row_count = next((int(flag.removeprefix("--rows=")) for flag in sys.argv if flag.startswith("--rows=")), 20_000)
    is_stale = "--stale" in sys.argv and not is_control
    path, generator = cluster.directory / "acme.db", random.Random(1)
    source = open_database(path)
    source.executescript(SCHEMA.format(content="documents" if "--view" in sys.argv else "notes") + "BEGIN")
    words = [generator.randbytes(3).hex() for _ in range(20_000)]
    rows = ((" ".join(generator.choices(words, k=40)),) for _ in range(row_count))
    source.executemany("INSERT INTO notes (body) VALUES (?)", rows)
    source.executescript(f"INSERT INTO search (search) VALUES ('rebuild'); {TRIGGER} PRAGMA wal_checkpoint(TRUNCATE)")
    size_mb, late_count = path.stat().st_size / 1e6, 0
    started_at = committed_at = time.monotonic()
    process = start_import(cluster, "import", "acme", path, "--cutover", *(["--rebuild-fts"] if is_stale else []))
    try:
        while process.poll() is None:
            source.execute("INSERT INTO notes (body, label) VALUES ('late', ?)", (0.1 + 0.2 if is_stale else "new",))
            late_count, committed_at = late_count + 1, time.monotonic()
            time.sleep(0.02)
    except sqlite3.OperationalError as error:
        assert "readonly" in str(error), error
    assert process.wait(600) == 0, read_log(cluster, "import")
    pause_seconds, total_seconds = time.monotonic() - committed_at, time.monotonic() - started_at
    term = "30000000000000004" if is_stale else "new"
    actual = cluster.execute_sql("acme", f"SELECT count(*) FROM search WHERE search MATCH 'late {term}'")
    if actual != [(late_count,)]:
        raise BugFound(f"expected {late_count} late rows, actual {actual}")
    return f"writes were stopped for {pause_seconds:.2f} s of {total_seconds:.1f} s in a database of {size_mb:.0f} MB"


run_case(run_scenario)
