"""After one 2.5 s pause of a router, all reads of a tenant hang or fail until that router's script ends.

A client sends a script of about 25 s through a server outside the tenant's group, and stays connected.
That server is paused for 2.5 s. Other clients read from the owner throughout.
`--single` sends one transaction instead, which must succeed. `--cut` drops packets for 2.5 s instead of the pause.
`--control` omits the fault.
"""

import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, Resources, Stream, run_case

CASES = [
    Case(bug=237),
    Case(bug=237, flags="--cut"),
    Case(bug=237, flags="--single"),
]

RESOURCES = Resources(seconds=110)

STATEMENT_COUNT = 25


def build_insert(iteration_count):
    return (
        f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {iteration_count}) "
        "INSERT INTO t SELECT max(i) FROM n"
    )


def measure_request(server, *statements):
    """Return the duration in seconds, and the error message or None."""
    start, message = time.monotonic(), None
    try:
        Stream(f"{server.url}/t/app", timeout=150).execute_sql(*statements, close=True)
    except RequestError as error:
        message = str(error)
    return round(time.monotonic() - start, 2), message


def inject_fault(cluster, router, owner):
    if "--cut" in sys.argv:
        cluster.cut_link(router, owner)
        cluster.cut_link(owner, router)
        time.sleep(2.5)
        cluster.heal_links()
    else:
        router.process.send_signal(signal.SIGSTOP)
        time.sleep(2.5)
        router.process.send_signal(signal.SIGCONT)


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)", "CREATE TABLE other (value)")
    group = cluster.wait_for_group("app")
    owner = group[0]
    [router] = [server for server in cluster.servers.values() if server not in group]
    calibration_seconds = min(measure_request(owner, build_insert(3_000_000))[0] for _ in range(3))
    statements = [build_insert(int(3_600_000 / calibration_seconds))] * STATEMENT_COUNT
    if "--single" in sys.argv:
        statements = ["BEGIN", *statements, "COMMIT"]
    else:
        statements = [build_insert(1), *statements]
    with ThreadPoolExecutor(200) as pool:
        script, reads = pool.submit(measure_request, router, *statements), []
        while not script.done():
            reads.append(pool.submit(measure_request, owner, "SELECT count(*) FROM other"))
            if len(reads) == 10 and not is_control:
                pool.submit(inject_fault, cluster, router, owner)
            time.sleep(0.1)
    results = [read.result() for read in reads]
    errors = Counter(message for _, message in results if message)
    max_seconds = max(seconds for seconds, _ in results)
    summary = (
        f"script (seconds, error) {script.result()}, rows {cluster.execute_sql('app', 'SELECT count(*) FROM t')}; "
        f"{len(results)} reads, the slowest {max_seconds} s, errors {dict(errors)}; "
        f"same owner: {cluster.wait_for_group('app')[0] is owner}"
    )
    if errors or max_seconds > 4 or script.result()[1]:
        raise BugFound(f"expected no error, and no delay of much over 2 s; got {summary}")
    return summary


run_case(run_scenario)
