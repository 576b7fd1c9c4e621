"""A running schema change commits after its driver's `OUTCOME_UNKNOWN` and a read that showed it absent.

The owner has begun `CREATE TABLE ... AS SELECT` when the application is cut off, so no copy is in the network.
`--control` runs the same query in an `INSERT`, which has a deadline. Needs `CLIENT_PYTHON`.
"""

import os
import sys
import threading
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import create_tenant, start_cluster
from support.links import Network

if sys.executable != os.environ["CLIENT_PYTHON"]:
    os.execv(os.environ["CLIENT_PYTHON"], [os.environ["CLIENT_PYTHON"], *sys.argv])
import pagefill

CASES = [Case(bug=299)]
RESOURCES = Resources(seconds=80, cores=1)
DRIVER_TIMEOUT, STATEMENT_SECONDS = 2, 12
COUNT_EFFECTS = "SELECT (SELECT count(*) FROM sqlite_schema WHERE name = 'totals') + (SELECT count(*) FROM t)"


def build_query(row_count: int) -> str:
    return f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count}) SELECT 1 AS id, count(*) FROM n"


def check_settlement(cluster: Cluster, is_control: bool) -> str:
    network = Network(cluster)
    start_cluster(cluster, 3)
    owner, standby, witness = create_tenant(cluster, "app")
    started_at = time.monotonic()
    cluster.execute_sql("app", build_query(5_000_000), via=owner)
    query = build_query(round(5_000_000 * STATEMENT_SECONDS / (time.monotonic() - started_at)))
    seeds = ",".join(f"{server.url}/t/app/" for server in (owner, standby))
    connection = pagefill.connect(seeds, isolation_level=None, timeout=DRIVER_TIMEOUT, seeds_only=True)
    connection.execute("DELETE FROM t")

    def cut_application_links() -> None:
        """Other clients use the witness."""
        for server in (owner, standby):
            network.set_link(0, server.index, loss=1)
            network.set_link(server.index, 0, loss=1)

    threading.Timer(0.7, cut_application_links).start()
    started_at = time.monotonic()
    try:
        connection.execute(f"INSERT INTO t {query}" if is_control else f"CREATE TABLE totals AS {query}")
        code = "success"
    except pagefill.Error as error:
        code = error.code
    failed_after = time.monotonic() - started_at
    [(first_count,)] = cluster.execute_sql("app", COUNT_EFFECTS, via=witness)
    while time.monotonic() < started_at + 3 * STATEMENT_SECONDS:
        if cluster.execute_sql("app", COUNT_EFFECTS, via=witness) != [(first_count,)]:
            raise BugFound(
                f"expected a read after {code} at {failed_after:.1f} s to settle the statement, but it showed no effect, and "
                f"the statement committed at {time.monotonic() - started_at:.1f} s"
            )
        time.sleep(0.5)
    return f"every read after {code} showed {first_count} effects"


run_case(check_settlement)
