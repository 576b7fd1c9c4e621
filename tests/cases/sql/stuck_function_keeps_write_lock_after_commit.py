"""A long LIKE keeps the write lock past the statement timeout, and commits, if its pipeline has an earlier write.

`--control` leaves the earlier INSERT out: the statement then loses the lock and fails with SQLITE_INTERRUPT.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=52)]

SLOW_WRITE = f"INSERT INTO results SELECT body LIKE '%{'a' * 1990}b' FROM documents"


def check_write_lock(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", "--statement-timeout", "1s")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme", "CREATE TABLE results (value)", "CREATE TABLE documents AS SELECT printf('%.*c', 8000000, 'a') AS body"
    )

    def run_statements(*statements: str) -> tuple[str, float]:
        started_at, code = time.monotonic(), "success"
        try:
            cluster.execute_sql("acme", *statements)
        except RequestError as error:
            code = error.code
        return code, round(time.monotonic() - started_at, 1)

    with ThreadPoolExecutor() as executor:
        slow_write = executor.submit(run_statements, *["INSERT INTO results VALUES (1)"] * (not is_control), SLOW_WRITE)
        time.sleep(3)
        other_result = run_statements("INSERT INTO results VALUES (2)")
    summary = f"the other write: {other_result}; the slow write: {slow_write.result()}"
    if other_result[0] != "success" or other_result[1] > 3:
        raise BugFound(f"expected the write lock to be free 2 s after a statement timeout of 1 s; {summary}")
    return summary


run_case(check_write_lock)
