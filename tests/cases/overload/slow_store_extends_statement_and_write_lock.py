"""On a slow store, a statement that waits for missing pages runs, and holds the write lock, far past its timeout.

Only SQLite's progress callback checks the timeout, once in 250 instructions, and each of them may wait for a page.
The transaction follows a linked list, so no read-ahead can find its pages. GETs of layers take 2 s more than usual.
`--control` leaves the store at its usual latency.
"""

import threading
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.cluster import import_database
from support.cold_tenant import SLOW_FILL_FLAGS, build_series

CASES = [Case(bug=373)]
RESOURCES = Resources(seconds=70)

ROW_COUNT = 20_000  # one row on each page
TIMEOUT_SECONDS = 3
DELAY_SECONDS = 2
# The documented 2 s, one read that is in flight, and a margin.
MAX_SECONDS = TIMEOUT_SECONDS + 2 + DELAY_SECONDS + 3
QUERY = (
    "WITH RECURSIVE chain(id) AS (SELECT 1000 UNION ALL SELECT successor FROM chain JOIN t USING (id) LIMIT 2000) "
    "SELECT count(*) FROM chain"
)


def check_timeout(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "app",
        "CREATE TABLE log(value)",
        "CREATE TABLE t(id INTEGER PRIMARY KEY, successor INTEGER, payload BLOB)",
        f"{build_series(ROW_COUNT)} INSERT INTO t SELECT i, (i + 7918) % {ROW_COUNT} + 1, randomblob(3600) FROM series",
    )
    cluster.start_servers(1, *SLOW_FILL_FLAGS, "--statement-timeout", f"{TIMEOUT_SECONDS}s")
    cluster.execute_sql("app", "INSERT INTO log VALUES (1)")
    cluster.call_admin("POST", "tenants/app/fill/pause")
    if not is_control:
        cluster.set_store_faults(
            {"kind": "slow", "delay_ms": DELAY_SECONDS * 1000, "method": "GET", "key_contains": "/layers/"}
        )
    stream, outcomes = cluster.open_stream("app"), []
    stream.timeout = 100
    stream.execute_sql("BEGIN IMMEDIATE")
    started_at = time.monotonic()

    def run_query() -> None:
        try:
            result = stream.execute_sql(QUERY)
        except RequestError as error:
            result = error.code
        outcomes.append(f"the statement returned {result} after {time.monotonic() - started_at:.1f} s")
        stream.send_pipeline([{"type": "close"}])

    thread = threading.Thread(target=run_query)
    thread.start()
    error_codes = []
    while time.monotonic() - started_at < 100:
        try:
            cluster.execute_sql("app", "INSERT INTO log VALUES (2)")
            break
        except RequestError as error:
            error_codes.append(error.code)
            time.sleep(0.1)
    lock_seconds = time.monotonic() - started_at
    thread.join()
    summary = f"another write succeeded after {lock_seconds:.1f} s and the errors {error_codes}; {outcomes[0]}"
    if lock_seconds > MAX_SECONDS:
        raise BugFound(
            f"expected the write lock within {MAX_SECONDS} s with a timeout of {TIMEOUT_SECONDS} s, but {summary}"
        )
    return summary


run_case(check_timeout)
