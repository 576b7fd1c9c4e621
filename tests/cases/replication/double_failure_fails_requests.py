"""The loss of an owner and its standby fails plain requests as if they had crashed those servers.

Trigger: clients write and read through a fifth server. The owner is killed, and the standby `GAP` seconds later
(the first argument, 0.05 by default).

Expected (docs/operations.md, "An owner and its standby are lost"): the witness opens the tenant, and requests wait.
`--control` kills only the owner.
"""

import collections
import sys
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=132)]

GAP = next((float(argument) for argument in sys.argv[1:] if not argument.startswith("--")), 0.05)


def check_requests(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(5, "--worker-threads", "2", "--takeover-timeout", "3s")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    group = cluster.wait_for_group("app")
    router = next(server for server in cluster.servers.values() if server not in group)
    stopped, failures = threading.Event(), []

    def send_requests(sql: str) -> None:
        while not stopped.is_set():
            try:
                cluster.execute_sql("app", sql, via=router)
            except RequestError as error:
                failures.append(f"{sql.split()[0]} {error}")
            time.sleep(0.01)

    statements = ["INSERT INTO t VALUES (1)"] * 8 + ["SELECT count(*) FROM t"] * 4
    threads = [threading.Thread(target=send_requests, args=[sql], daemon=True) for sql in statements]
    for thread in threads:
        thread.start()
    time.sleep(2)
    group[0].process.kill()
    time.sleep(GAP)
    if not is_control:
        group[1].process.kill()
    time.sleep(6)
    stopped.set()
    for thread in threads:
        thread.join()
    if failures:
        raise BugFound(f"expected no failure; got {dict(collections.Counter(failures))}")
    return "no request failed"


run_case(check_requests)
