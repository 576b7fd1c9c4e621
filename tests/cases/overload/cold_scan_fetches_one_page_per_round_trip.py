"""After a failover, an ordinary scan of 50,000 missing pages takes one store round trip for each page, and times out.

A pass of run-ahead ends at its first missing leaf if the fabricated rows of that leaf end the statement.
Each variant scans one table in rowid order. A table without keys has placeholders, whose values are NULL or the
columns' defaults:

- no flag: `WHERE done_at IS NULL LIMIT 1`;
- `--default`: `WHERE status = 'pending' LIMIT 1`, where 'pending' is the column's default;
- `--update`: `SET attempt_count = attempt_count + 1` on a NOT NULL column;
- `--copy`: `INSERT ... SELECT` into a NOT NULL column.

A table with the column `account_id` has leaf sketches, in which other values are zero or empty:

- `--range`: `WHERE created_at < 1000 LIMIT 1`, which zero satisfies;
- `--json`: `count(*) ... WHERE payload ->> 'kind' = 'refund'`. An empty string is malformed JSON.

`--control` reads the same pages with a statement that a fabricated row does not end.
"""

import sys
from dataclasses import dataclass
from typing import Any

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import import_database
from support.cold_tenant import build_series, fail_over_tenant, measure_request

CASES = [
    Case(bug=363),
    Case(bug=363, flags="--range"),
    Case(bug=363, flags="--json"),
    Case(bug=363, flags="--default"),
    Case(bug=363, flags="--update"),
    Case(bug=363, flags="--copy"),
]
RESOURCES = Resources(seconds=60, cores=1, memory_gib=2)

ROW_COUNT = 200_000  # four rows on each page
MAX_GET_COUNT = 5_000


@dataclass
class Variant:
    has_sketches: bool
    statement: str
    control: str
    expected_rows: list[tuple[Any, ...]]


LAST_ROW = [(ROW_COUNT,)]
LAST_ROW_QUERY = "SELECT id FROM jobs WHERE attempt_count = 7 LIMIT 1"
VARIANTS = {
    "--json": Variant(
        True,
        "SELECT count(*) FROM jobs WHERE payload ->> 'kind' = 'refund'",
        "SELECT count(*) FROM jobs WHERE iif(json_valid(payload), payload ->> 'kind', NULL) = 'refund'",
        [(1,)],
    ),
    "--range": Variant(True, "SELECT id FROM jobs WHERE created_at < 1000 LIMIT 1", LAST_ROW_QUERY, LAST_ROW),
    "": Variant(False, "SELECT id FROM jobs WHERE done_at IS NULL LIMIT 1", LAST_ROW_QUERY, LAST_ROW),
    "--default": Variant(False, "SELECT id FROM jobs WHERE status = 'pending' LIMIT 1", LAST_ROW_QUERY, LAST_ROW),
    "--update": Variant(
        False,
        "UPDATE jobs SET attempt_count = attempt_count + 1 WHERE id % 40 = 0",
        "UPDATE jobs SET done_at = done_at + 1 WHERE id % 40 = 0",
        [],
    ),
    "--copy": Variant(
        False,
        "INSERT INTO attempts(required_count) SELECT attempt_count FROM jobs",
        "INSERT INTO attempts(required_count, optional_count) SELECT 0, attempt_count FROM jobs",
        [],
    ),
}


def check_scan(cluster: Cluster, is_control: bool) -> str:
    variant = VARIANTS[next((flag for flag in sys.argv if flag in VARIANTS), "")]
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "app",
        f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, {'account_id' if variant.has_sketches else 'account'} INTEGER, "
        "status TEXT NOT NULL DEFAULT 'pending', created_at INTEGER, done_at INTEGER, "
        "attempt_count INTEGER NOT NULL, payload TEXT)",
        "CREATE TABLE attempts(required_count INTEGER NOT NULL, optional_count INTEGER)",
        f"{build_series(ROW_COUNT - 1)} INSERT INTO jobs SELECT i, i % 1000, 'done', 5000 + i, 6000 + i, 1, "
        "json_object('kind', 'sale', 'text', hex(randomblob(440))) FROM series",
        f"INSERT INTO jobs VALUES ({ROW_COUNT}, 1, 'pending', 1, NULL, 7, json_object('kind', 'refund'))",
    )
    owner = fail_over_tenant(cluster, "app")
    sql = variant.control if is_control else variant.statement
    measurement = measure_request(owner, cluster, "app", sql)
    if measurement.result != variant.expected_rows or measurement.get_count > MAX_GET_COUNT:
        raise BugFound(
            f"`{sql}`: expected {variant.expected_rows} with at most {MAX_GET_COUNT} GETs, got {measurement}"
        )
    return f"`{sql}` returned {measurement}"


run_case(check_scan)
