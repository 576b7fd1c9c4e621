"""A migration with ALTER COLUMN fails from some tenant on, and then no tenant of the server can sort.

Each finished statement leaves its copy of the table in TMPDIR, on a pooled connection, while its tenant has requests.
The case scales `--max-temporary-size` from 16 GiB to 64 MiB, and each table is well below the limit of one file.
`--control` rebuilds the tables by hand.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import generate_series, try_sql

CASES = [Case(bug=294, expected_failure=".")]

TENANTS = [f"tenant{index}" for index in range(12)]
SORT_SQL = "SELECT count(*) FROM (SELECT body FROM notes ORDER BY body LIMIT -1 OFFSET 1)"
ALTER_STATEMENTS = ["ALTER TABLE notes ALTER COLUMN body TO body TEXT NOT NULL"]
REBUILD_STATEMENTS = [
    "BEGIN",
    "CREATE TABLE new_notes(id INTEGER PRIMARY KEY, body TEXT NOT NULL)",
    "INSERT INTO new_notes SELECT * FROM notes",
    "DROP TABLE notes",
    "ALTER TABLE new_notes RENAME TO notes",
    "COMMIT",
]


def check_migration(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "0-1", "--no-fsync")
    cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--max-temporary-size", "64MiB")
    for tenant in [*TENANTS, "neighbour"]:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(
            tenant,
            "CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT)",
            f"{generate_series(8000)} INSERT INTO notes SELECT x, printf('%.900c', 'a') || random() FROM series",
        )
    cluster.execute_sql("neighbour", SORT_SQL)
    errors = {}
    for tenant in TENANTS:
        result = try_sql(cluster, tenant, *(REBUILD_STATEMENTS if is_control else ALTER_STATEMENTS))
        if isinstance(result, RequestError):
            errors[tenant] = result
        for active_tenant in TENANTS:
            cluster.execute_sql(active_tenant, "SELECT 1")
    sort_result = try_sql(cluster, "neighbour", SORT_SQL)
    if errors or isinstance(sort_result, RequestError):
        raise BugFound(
            f"with no other statement running, the migration failed on {list(errors)} with "
            f"{next(iter(errors.values()), None)}; another tenant's sort then returned {sort_result}"
        )
    return "every tenant was migrated, and another tenant can sort"


run_case(check_migration)
