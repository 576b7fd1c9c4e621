"""A drain during a store outage stops a replicated tenant's writes if PUTs recover before GETs.

GETs and PUTs fail for all servers, the owner is drained, and 5 s later PUTs work again. All servers stay up.
Expected (docs/guarantees.md): reads and writes of local pages go on. `--control` lets PUTs work throughout.
`--pause` pauses the owner for 8 s instead of the drain, and checks only the requests after that. `--no-drain` omits the drain.
"""

import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, BugFound, Case, RequestError, Resources, run_case

CASES = [Case(bug=223)]

RESOURCES = Resources(seconds=50)


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    time.sleep(3)
    owner, _, witness = cluster.wait_for_group("app")
    get_fault, put_fault = ({"kind": "internal_error", "method": method} for method in ("GET", "PUT"))
    cluster.set_store_faults(get_fault, *[put_fault] * (not is_control))

    def measure_request(sql):
        start, code = time.monotonic(), None
        try:
            cluster.execute_sql("app", sql, via=witness)
        except RequestError as error:
            code = f"{sql.split()[0]} {error.code}"
        return time.monotonic() - start, code

    with ThreadPoolExecutor(200) as pool:
        requests = []
        for step in range(80):
            if "--pause" in sys.argv:
                if step in (4, 20):
                    owner.process.send_signal(signal.SIGSTOP if step == 4 else signal.SIGCONT)
            elif step == 4 and "--no-drain" not in sys.argv:
                cluster.start_process("drain", [BINARY, "drain", owner.node_id, "--url", owner.url])
            if step == 14:
                cluster.set_store_faults(get_fault)
            requests += [
                pool.submit(measure_request, sql) for sql in ("INSERT INTO t VALUES (1)", "SELECT count(*) FROM t")
            ]
            time.sleep(0.5)
        cluster.set_store_faults()
    results = [request.result() for request in requests[44 if "--pause" in sys.argv else 0 :]]
    errors, max_seconds = Counter(code for _, code in results if code), max(seconds for seconds, _ in results)
    summary = f"slowest request {max_seconds:.1f} s, errors {dict(errors)}"
    if errors or max_seconds > 4:
        raise BugFound(f"expected no error or delay; got {summary}")
    return summary


run_case(run_scenario)
