"""`PRAGMA wal_checkpoint` and `PRAGMA mmap_size` return no row, so the usual `fetchone()[0]` raises `TypeError`.

SQLite returns one row for each on any file, and the manual says that both report the server's value.
`--control` uses `journal_mode` and `wal_autocheckpoint`, which are in the same list.
"""

from harness import BugFound, Case, Cluster, run_case
from support.tenant import start_tenant

CASES = [Case(bug=413)]


def check_row_counts(cluster: Cluster, is_control: bool) -> str:
    start_tenant(cluster)
    pragmas = ["journal_mode", "wal_autocheckpoint"] if is_control else ["wal_checkpoint(TRUNCATE)", "mmap_size"]
    row_counts = {pragma: len(cluster.execute_sql("app", f"PRAGMA {pragma}")) for pragma in pragmas}
    if set(row_counts.values()) != {1}:
        raise BugFound(f"expected one row for each pragma; got the row counts {row_counts}")
    return str(row_counts)


run_case(check_row_counts)
