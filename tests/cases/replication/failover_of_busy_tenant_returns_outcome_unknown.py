"""A plain failover of a busy tenant ends writes in OUTCOME_UNKNOWN.

Trigger: 800 connections insert small rows through one server outside the group. Another such server forwards only
two writes, 250 ms apart, and the owner falls silent (SIGSTOP, as in a power loss) just before the second.
`--kill` sends SIGKILL instead. `--durability` selects the level, `--connection-count` the load, and
`--response-bytes N` makes each write of the load return N bytes.

Expected: every write succeeds exactly once, because its server retries it.
`--control` has the same failover, with 10 ms between the two writes.
"""

import signal
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.load import start_load
from support.processes import get_option
from support.sql import try_sql

CASES = [Case(bug=86)]

LOAD_SECONDS = 5
INSERT_SQL = "INSERT INTO t(value) VALUES (0)"


def check_failover(cluster: Cluster, is_control: bool) -> str:
    durability, response_bytes = get_option("--durability", "replicated"), int(get_option("--response-bytes", "0"))
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(5, *SMALL_SERVER_FLAGS)
    group = create_tenant(cluster, "app", durability)
    sql = INSERT_SQL + (f" RETURNING hex(zeroblob({response_bytes // 2}))" if response_bytes else "")
    busy_router, quiet_router = (server for server in servers if server not in group)
    get_results = start_load(
        busy_router, "app", lambda: sql, int(get_option("--connection-count", "800")), LOAD_SECONDS
    )
    time.sleep(2)
    status = cluster.call_admin("GET", "tenants/app", via=busy_router)
    assert status["owner"] == group[0].node_id, "the owner changed before the trigger"
    # An owner that is short of CPU can refuse it, like the writes of the load.
    while isinstance(error := try_sql(cluster, "app", INSERT_SQL, via=quiet_router), RequestError):
        if error.code != "OVERLOADED":
            raise error
    time.sleep(0.01 if is_control else 0.25)
    group[0].process.send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGSTOP)
    quiet_result = try_sql(cluster, "app", INSERT_SQL, via=quiet_router)
    results = get_results()
    results["success"] += 1
    results[str(quiet_result) if isinstance(quiet_result, RequestError) else "success"] += 1
    [(row_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM t", via=busy_router)
    summary = (
        f"{durability}, {status['txid'] // 2} commits/s before the trigger, {row_count} rows, results {dict(results)}"
    )
    if any(result.startswith("OUTCOME_UNKNOWN") for result in results) or row_count != results["success"]:
        raise BugFound(summary)
    return summary


run_case(check_failover)
