"""With no fault, a script of a schema change and a long statement blocks every read, and fails it after 15 s.

`--control` sends the same two statements as separate requests.
"""

import itertools
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [Case(bug=224)]

RESOURCES = Resources(cores=2)

LONG_WRITE = (
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) "
    "INSERT INTO orders (total) SELECT max(i) FROM n"
)


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE users (name)", "CREATE TABLE orders (total)")
    start = time.monotonic()
    cluster.execute_sql("app", LONG_WRITE.format(10**7))
    row_count = int(10**7 * 23 / (time.monotonic() - start))
    statements = ["ALTER TABLE orders ADD COLUMN note", LONG_WRITE.format(row_count)]

    def run_migration():
        for sql in statements if is_control else ["; ".join(statements)]:
            cluster.open_stream("app").send_pipeline([{"type": "sequence", "sql": sql}, {"type": "close"}])

    times, outcomes = [time.monotonic()], Counter()
    with ThreadPoolExecutor(1) as executor:
        migration = executor.submit(run_migration)
        while not migration.done():
            try:
                cluster.execute_sql("app", "SELECT count(*) FROM users")
                times.append(time.monotonic())
                outcomes["ok"] += 1
            except RequestError as error:
                outcomes[str(error)] += 1
            time.sleep(0.1)
    times.append(time.monotonic())
    gap = max(end - start for start, end in itertools.pairwise(times))
    summary = f"migration of {times[-1] - times[0]:.0f} s, longest gap between reads {gap:.1f} s, {dict(outcomes)}"
    if gap > 5:
        raise BugFound(f"expected reads of another table to go on; got {summary}")
    # Under load the migration can reach the statement timeout, after it has shown the bug.
    migration.result()
    return summary


run_case(run_scenario)
