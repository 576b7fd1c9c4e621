"""A request that fails before it runs rolls its transaction back on an async worker, which stalls the whole server.

The transaction has updated 480 MB. Its next request has `Pagefill-Timeout-Ms: 1` and 3 MB of SQL. The server has one
worker. `--control` sends ROLLBACK instead.
"""

import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.http import PIPELINE_PATH, PingMonitor, get_address, get_outcome, post_json
from support.sql import build_requests, generate_series
from support.tenant import start_group

CASES = [Case(bug=382)]
RESOURCES = Resources(seconds=90, cores=2, memory_gib=5)
MAX_PING_SECONDS = 0.4


def check_rollback(cluster: Cluster, is_control: bool) -> str:
    start_group(cluster, "--worker-threads", 1, "--wal-size", "8MiB")
    for _ in range(4):
        cluster.execute_sql("app", f"{generate_series(30_000)} INSERT INTO t(value) SELECT zeroblob(3000) FROM series")
    ping_seconds = []
    for _ in range(2):
        owner = cluster.wait_for_group("app")[0]
        stream = cluster.open_stream("app", owner)
        stream.execute_sql("BEGIN IMMEDIATE", "UPDATE t SET value = zeroblob(3001)")
        sql, headers = (
            ("ROLLBACK", {}) if is_control else (f"SELECT 1 /*{'x' * 3_000_000}*/", {"Pagefill-Timeout-Ms": "1"})
        )
        monitor = PingMonitor(owner)
        body = {"baton": stream.baton, "requests": build_requests(sql)}
        outcome = get_outcome(*post_json(get_address(owner), PIPELINE_PATH, body, headers))
        time.sleep(2)
        ping_seconds.append(round(monitor.stop_pings(), 2))
    summary = f"the request got {outcome}, and /ping took up to {ping_seconds} s in two rounds"
    if min(ping_seconds) > MAX_PING_SECONDS:
        raise BugFound(f"expected /ping within {MAX_PING_SECONDS} s during the rollback: {summary}")
    return summary


run_case(check_rollback)
