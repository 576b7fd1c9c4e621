"""A cutover stops writes for many seconds to compare an intact FTS5 index, although nothing in it is stale.

Default trigger: the schema of `cutover_reads_whole_fts5_index.py`, with English words instead of random hexadecimal
ones. Three of the 100,000 rows have a decimal of 17 digits, and otherwise the same length as the other rows.
With `--price`, the tokenizer is the default, and the view has `round(price, 2)` for prices with two decimals.
With `--late-prices`, the rows that are written during the import also have a price and frequent words.
With `--stale`, the three rows have a NUL instead of the decimal, so the import must index them again.

Expected: a pause below MAX_PAUSE_SECONDS, the bound of that case. `--control` uses a short decimal, or omits `round`.
"""

import random
import re
import sqlite3
import sys
import time
from pydoc_data.topics import topics

from harness import BugFound, Case, Cluster, Resources, run_case
from support.migration import open_database, start_import
from support.processes import read_log

CASES = [
    Case(bug=254),
    Case(bug=254, flags="--price"),
    Case(bug=254, flags="--price --late-prices"),
    Case(bug=254, flags="--stale", expected_failure=r"writes were stopped for [0-9.]+ s of an import"),
]

RESOURCES = Resources(cores=2)

ROW_COUNT, MAX_PAUSE_SECONDS = 100_000, 4
SCHEMA = """
CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT, price REAL);
CREATE VIEW documents AS SELECT id, body, {price} AS price FROM notes;
CREATE VIRTUAL TABLE search USING fts5(body, price, content=documents, content_rowid=id, tokenize={tokenizer});
CREATE TRIGGER after_insert AFTER INSERT ON notes BEGIN
    INSERT INTO search (rowid, body, price) SELECT * FROM documents WHERE id = new.id;
END;
"""


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    path, generator, has_price = cluster.directory / "acme.db", random.Random(1), "--price" in sys.argv
    source = open_database(path)
    price = "round(price, 2)" if has_price and not is_control else "price"
    schema = SCHEMA.format(price=price, tokenizer="unicode61" if has_price else "trigram")
    source.executescript(schema + "CREATE TEMP TABLE staged (body, price); BEGIN")
    words = re.findall("[a-z]+", " ".join(topics.values()))
    suffix = "\0end" if "--stale" in sys.argv else " at 37.774929500000006"
    for index in range(ROW_COUNT):
        body = " ".join(generator.choices(words, k=100 if has_price else 50))
        if index < 3 and not has_price:
            body += " at 37.77" if is_control else suffix
        source.execute(
            "INSERT INTO staged VALUES (?, ?)", (body, generator.randrange(10_000) / 100 if has_price else None)
        )
    source.executescript("INSERT INTO notes (body, price) SELECT * FROM staged; PRAGMA wal_checkpoint(TRUNCATE)")
    late_row = (" ".join(["qzqzq", *words[:100]]), 12.34) if "--late-prices" in sys.argv else ("qzqzq", None)
    started_at = time.monotonic()
    process, late_count = start_import(cluster, "import", "acme", path, "--cutover"), 0
    try:
        while process.poll() is None:
            source.execute("INSERT INTO notes (body, price) VALUES (?, ?)", late_row)
            late_count, committed_at = late_count + 1, time.monotonic()
            time.sleep(0.02)
    except sqlite3.Error:
        pass
    assert process.wait(300) == 0, read_log(cluster, "import")
    pause_seconds, total_seconds = time.monotonic() - committed_at, time.monotonic() - started_at
    assert cluster.execute_sql("acme", "SELECT count(*) FROM search WHERE search MATCH 'qzqzq'") == [(late_count,)]
    assert "--stale" in sys.argv or "indexing rows again" not in read_log(cluster, "import")
    summary = (
        f"writes were stopped for {pause_seconds:.1f} s of an import of {total_seconds:.1f} s, "
        f"in a database of {path.stat().st_size // 10**6} MB"
    )
    if pause_seconds > MAX_PAUSE_SECONDS:
        raise BugFound(summary)
    return summary


run_case(run_import_case)
