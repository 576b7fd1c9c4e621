"""A graceful restart expires a write transaction that is about 1 s old, instead of giving it 5 s.

Trigger: two clients run write transactions of 1.5 s one after another, with no pause. The owner gets SIGTERM.

Expected (A29, O19): only a transaction that stays open for 5 s more fails. None of these lasts 5 s.
`--control` leaves out SIGTERM.
"""

import signal
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=130)]


STATEMENT_COUNT, STATEMENT_INTERVAL = 15, 0.1


def check_handover(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2", "--takeover-timeout", "3s")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    owner, _, router = cluster.wait_for_group("app")
    stopped, failures, commits = threading.Event(), [], []

    def run_transactions() -> None:
        while not stopped.is_set():
            stream, began_at = cluster.open_stream("app", via=router), None
            try:
                stream.execute_sql("BEGIN IMMEDIATE")
                began_at = time.monotonic()
                for _ in range(STATEMENT_COUNT):
                    stream.execute_sql("INSERT INTO t VALUES (1)")
                    time.sleep(STATEMENT_INTERVAL)
                stream.execute_sql("COMMIT", close=True)
                commits.append(time.monotonic() - began_at)
            except RequestError as error:
                failures.append(
                    f"{error.code} " + (f"{time.monotonic() - began_at:.1f} s after BEGIN" if began_at else "at BEGIN")
                )

    threads = [threading.Thread(target=run_transactions, daemon=True) for _ in range(2)]
    for thread in threads:
        thread.start()
    time.sleep(2)
    time.sleep(6) if is_control else owner.stop_process(signal.SIGTERM)
    stopped.set()
    for thread in threads:
        thread.join()
    summary = f"{len(commits)} transactions committed, each in at most {max(commits):.1f} s; failures: {failures}"
    if failures:
        raise BugFound(summary)
    return summary


run_case(check_handover)
