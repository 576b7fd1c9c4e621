"""`sqlite3_exec` returns `SQLITE_ABORT_ROLLBACK`, which the manual says to repeat, after part of its script has committed.

The script exceeds the time limit of a request, which is scaled from 5 minutes to 1 s. `--control` runs the same
statements in one transaction, so nothing commits.
"""

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database
from support.tenant import start_tenant

CASES = [Case(bug=307)]

RETRYABLE_CODES = (5, 4)  # SQLITE_BUSY, and the primary code of SQLITE_ABORT_ROLLBACK.
SLOW_WRITE = """
    INSERT INTO events WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 300000)
    SELECT count(*) FROM numbers;
"""


def check_code(cluster: Cluster, is_control: bool) -> str:
    flags = ("--statement-timeout", "1s", "--transaction-timeout", "1s")
    database = Database(start_tenant(cluster, "CREATE TABLE events (name)", flags=flags))
    code = database.try_script(f"BEGIN; {SLOW_WRITE * 500} COMMIT" if is_control else SLOW_WRITE * 500)
    [(row_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM events")
    outcome = f"code {code} ({database.get_error_message()}), and {row_count} statements have committed"
    if code in RETRYABLE_CODES and row_count:
        raise BugFound(f"the script has failed with the retryable {outcome}")
    return outcome


run_case(check_code)
