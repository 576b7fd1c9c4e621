"""A short transaction gets UNAVAILABLE, with no retry, after one 2.5 s pause of its router.

The pipeline is an INSERT of about 6 s and a query of about 1 s. Other clients read from the owner.
Expected (docs/guarantees.md): it "runs again, or gets UNAVAILABLE if it has taken over 60 s".
`--control` omits the query after the INSERT. `--no-pause` omits the pause.
`--pragma` omits that query, and first runs `PRAGMA recursive_triggers = ON` on the stream.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, Resources, Stream, run_case

CASES = [Case(bug=237)]

RESOURCES = Resources(cores=1)


def build_query(iteration_count):
    return f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {iteration_count}) SELECT max(i) FROM n"


def measure_request(stream, *statements):
    """Return the duration in seconds, and the error message or None."""
    start, message = time.monotonic(), None
    try:
        stream.execute_sql(*statements, close=True)
    except RequestError as error:
        message = str(error)
    return round(time.monotonic() - start, 2), message


def pause_server(server):
    server.process.send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    server.process.send_signal(signal.SIGCONT)


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)", "CREATE TABLE other (value)")
    group = cluster.wait_for_group("app")
    [router] = [server for server in cluster.servers.values() if server not in group]
    owner_url, stream = f"{group[0].url}/t/app", cluster.open_stream("app", router)
    calibration_seconds = min(measure_request(Stream(owner_url), build_query(3_000_000))[0] for _ in range(3))
    query = build_query(int(3_000_000 / calibration_seconds))
    statements = [f"INSERT INTO t {build_query(int(18_000_000 / calibration_seconds))}"]
    if "--pragma" in sys.argv:
        stream.execute_sql("PRAGMA recursive_triggers = ON")
    elif not is_control:
        statements.append(query)
    with ThreadPoolExecutor(60) as pool:
        pipeline, read_count = pool.submit(measure_request, stream, *statements), 0
        while not pipeline.done():
            pool.submit(measure_request, Stream(owner_url), "SELECT count(*) FROM other")
            read_count += 1
            if read_count == 10 and "--no-pause" not in sys.argv:
                pool.submit(pause_server, router)
            time.sleep(0.1)
    seconds, message = pipeline.result()
    summary = f"{seconds} s, error {message}, rows {cluster.execute_sql('app', 'SELECT count(*) FROM t')}"
    if message:
        raise BugFound(f"expected a retry and 1 row; got {summary}")
    return summary


run_case(run_scenario)
