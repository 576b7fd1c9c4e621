"""After a commit that the server has not predicted, the rest of a pipeline runs on an async worker without a budget.

The pipeline has a BEGIN whose condition is false, an INSERT and a long query. With one worker, the server then answers
no `/ping`. With `--savepoint` the commit is a RELEASE after a failed BEGIN. With `--sort`, the query sorts 8 MB on a
server with two workers, and fails with `SQLITE_IOERR`. `--control` leaves the BEGIN out.
"""

import sys

from harness import BugFound, Case, Cluster, Resources, run_case
from support.http import PIPELINE_PATH, PingMonitor, get_address, post_json
from support.sql import CLOSE, build_count_query, build_requests, generate_series
from support.tenant import start_group

CASES = [
    Case(bug=293),
    Case(bug=293, flags="--savepoint"),
    Case(bug=293, flags="--sort"),
]
RESOURCES = Resources(seconds=60, cores=1.5)

INSERT = "INSERT INTO t(value) VALUES (1)"
SORT = (
    f"SELECT count(*) FROM ({generate_series(20_000)} SELECT hex(randomblob(200)) y FROM series ORDER BY y LIMIT 19000)"
)
NOT_AUTOCOMMIT = {"type": "not", "cond": {"type": "is_autocommit"}}


def build_pipeline(is_control: bool) -> list[dict]:
    query = SORT if "--sort" in sys.argv else build_count_query(15_000_000)
    if "--savepoint" in sys.argv:
        return build_requests("SAVEPOINT a", *([] if is_control else ["BEGIN"]), INSERT, "RELEASE a", query)
    steps = [] if is_control else [{"condition": NOT_AUTOCOMMIT, "stmt": {"sql": "BEGIN"}}]
    return [{"type": "batch", "batch": {"steps": [*steps, {"stmt": {"sql": INSERT}}, {"stmt": {"sql": query}}]}}]


def check_pipeline(cluster: Cluster, is_control: bool) -> str:
    start_group(cluster, "--worker-threads", 2 if "--sort" in sys.argv else 1, "--wal-size", "8MiB")
    for _ in range(3):
        owner = cluster.wait_for_group("app")[0]
        # Only a tenant whose recent requests were short runs inline.
        for _ in range(25):
            cluster.execute_sql("app", INSERT, via=owner)
        monitor = PingMonitor(owner)
        status, response = post_json(
            get_address(owner), PIPELINE_PATH, {"requests": [*build_pipeline(is_control), CLOSE]}
        )
        ping_seconds = monitor.stop_pings()
        if status != 200 or "SQLITE_IOERR" in str(response):
            raise BugFound(f"expected the query to succeed, got {status} {str(response)[-300:]}")
        if ping_seconds > 1:
            raise BugFound(f"expected /ping to be answered during the query, but it took {ping_seconds:.1f} s")
    return f"three pipelines succeeded, and /ping took at most {ping_seconds:.2f} s during the last"


run_case(check_pipeline)
