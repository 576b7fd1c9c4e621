"""A graceful restart expires at once a transaction that is running a statement and has not written yet.

Trigger: BEGIN; a SELECT of about 0.5 s; INSERT; COMMIT. The owner gets SIGTERM during the SELECT.

Expected (A29): the transaction gets 5 s, and commits.
`--control` sends SIGTERM while the same transaction is between two statements.
"""

import signal
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=95)]

SLOW_SQL = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 4000000) SELECT count(*) FROM n"


def check_grace_period(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2", "--takeover-timeout", "3s")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    owner, _, router = cluster.wait_for_group("app")
    stream = cluster.open_stream("app", via=router)
    stream.execute_sql("BEGIN", "SELECT count(*) FROM t")
    if is_control:
        stream.execute_sql(SLOW_SQL)
    threading.Timer(0.05, owner.process.send_signal, [signal.SIGTERM]).start()
    started_at = time.monotonic()
    try:
        if is_control:
            time.sleep(2)
        else:
            stream.execute_sql(SLOW_SQL)
        stream.execute_sql("INSERT INTO t VALUES (1)", "COMMIT")
    except RequestError as error:
        raise BugFound(f"expected 5 s; got {error.code} {time.monotonic() - started_at:.1f} s after SIGTERM") from None
    return f"committed {time.monotonic() - started_at:.1f} s after SIGTERM"


run_case(check_grace_period)
