"""A transaction that was idle for 3.7 s expires (the limit is 5 s), because another client's router is paused.

`--control` omits the pause.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=237)]


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    errors = []
    for _ in range(3):
        group = cluster.wait_for_group("app")
        [router] = [server for server in cluster.servers.values() if server not in group]
        transaction = cluster.open_stream("app", group[0])
        transaction.execute_sql("BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)")
        time.sleep(3.6)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(cluster.execute_sql, "app", "INSERT INTO t VALUES (2)", via=router)
            time.sleep(0.08)
            if not is_control:
                router.process.send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            try:
                transaction.execute_sql("COMMIT", close=True)
            except RequestError as error:
                errors.append(str(error))
            router.process.send_signal(signal.SIGCONT)
    if errors:
        raise BugFound(f"expected COMMIT to succeed after 3.7 s; it failed in {len(errors)} of 3 rounds: {errors[0]}")


run_case(run_scenario)
