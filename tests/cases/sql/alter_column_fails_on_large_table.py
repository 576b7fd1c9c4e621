"""ALTER COLUMN copies the table to TMPDIR, so it fails on a table over a quarter of --max-temporary-size.

That is 4 GiB by default. The case scales the limit down to 64 MiB, for a table of 140 MB. `--control` rebuilds the
same table with CREATE TABLE, INSERT, DROP TABLE and RENAME, and then runs VACUUM.
"""

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, import_database
from support.sql import generate_series, try_sql

CASES = [Case(bug=403, expected_failure=".")]
RESOURCES = Resources(cores=1, memory_gib=2)

MANUAL_REBUILD = [
    "BEGIN",
    "CREATE TABLE new_events(id INTEGER PRIMARY KEY, kind TEXT, body)",
    "INSERT INTO new_events SELECT * FROM events",
    "DROP TABLE events",
    "ALTER TABLE new_events RENAME TO events",
    "COMMIT",
    "VACUUM",
]


def check_alteration(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "app",
        "CREATE TABLE events(id INTEGER PRIMARY KEY, kind INTEGER, body)",
        f"{generate_series(140_000)} INSERT INTO events SELECT x, x, zeroblob(1000) FROM series",
    )
    cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--max-temporary-size", "256MiB")
    statements = MANUAL_REBUILD if is_control else ["ALTER TABLE events ALTER COLUMN kind TO kind TEXT"]
    if isinstance(error := try_sql(cluster, "app", *statements), RequestError):
        raise BugFound(f"expected the schema change to use the data directory and succeed, got {error}")
    rows = cluster.execute_sql("app", "SELECT count(*) FROM events WHERE typeof(kind) = 'text'")
    if rows != [(140_000,)]:
        raise BugFound(f"expected 140000 converted rows, got {rows}")
    return "all rows were converted"


run_case(check_alteration)
