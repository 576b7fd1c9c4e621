"""`PRAGMA quick_check` on a file with holes takes a round trip of up to 2 MiB for every few pages.

It walks each tree backward, and run-ahead does not run pragmas. The fallback reads backward only to the start of a
subtree within 2 MiB, and otherwise reads forward over pages that are present. The statement also runs far past its timeout.
The table has rows of 9 kB, or with `--large-pages` short rows on pages of 16 KiB.

`--control` reads the same pages backward with a SELECT.
"""

import sys

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import import_database
from support.cold_tenant import build_series, fail_over_tenant, measure_request

CASES = [
    Case(bug=365),
    Case(bug=365, flags="--large-pages"),
]
RESOURCES = Resources(seconds=110, cores=1, memory_gib=2)

TABLE_BYTES = 200_000_000
# The backup has about half of `TABLE_BYTES`.
MAX_MEGABYTES = 500


def check_traffic(cluster: Cluster, is_control: bool) -> str:
    page_size, row_bytes = (16384, 500) if "--large-pages" in sys.argv else (4096, 9000)
    row_count = TABLE_BYTES // row_bytes
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "app",
        f"PRAGMA page_size = {page_size}",
        "CREATE TABLE documents(id INTEGER PRIMARY KEY, body TEXT, version INTEGER)",
        f"{build_series(row_count)} INSERT INTO documents SELECT i, hex(randomblob({row_bytes // 2})), 2 FROM series",
    )
    owner = fail_over_tenant(cluster, "app")
    sql, expected = "PRAGMA quick_check", [("ok",)]
    if is_control:
        sql, expected = (
            "SELECT sum(version) FROM (SELECT version FROM documents ORDER BY id DESC LIMIT -1)",
            [(2 * row_count,)],
        )
    measurement = measure_request(owner, cluster, "app", sql)
    if measurement.result != expected or measurement.megabytes > MAX_MEGABYTES:
        raise BugFound(
            f"`{sql}`: expected {expected} with at most {MAX_MEGABYTES} MB from the store, got {measurement}"
        )
    return f"`{sql}` returned {measurement}"


run_case(check_traffic)
