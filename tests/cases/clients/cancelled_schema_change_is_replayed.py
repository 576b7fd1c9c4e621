"""The proxy runs a cancelled statement again when it replays its transaction after a failover.

An operator cancels an INSERT of a migration's transaction, and then the owner is killed. With `--drain`, a drain
cancels the statement first, and the proxy must run that on the next owner. `--control` keeps the owner running.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.proxy import start_proxy_server
from support.tenant import start_group

CASES = [Case(bug=510), Case(bug=491, flags="--drain")]
RESOURCES = Resources(cores=1)
ENDLESS_INSERT = "INSERT INTO copy WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n"


def check_replay(cluster: Cluster, is_control: bool) -> str:
    owner, standby, _ = start_group(cluster)
    stream, pool = cluster.open_stream("app", start_proxy_server(cluster)), ThreadPoolExecutor()

    def is_running() -> bool:
        change = cluster.call_admin("GET", "tenants/app", via=standby)["schema_change"]
        return change is not None and change["sql"] == ENDLESS_INSERT

    stream.execute_sql("BEGIN IMMEDIATE", "CREATE TABLE copy (value)")
    statement = pool.submit(stream.execute_sql, ENDLESS_INSERT)
    wait_until(is_running, "the statement")
    if "--drain" in sys.argv:
        cluster.call_admin("POST", f"nodes/{owner.node_id}/drain", via=standby)
        wait_until(is_running, "the statement on the next owner", timeout=20)
    cluster.call_admin("POST", "tenants/app/cancel")
    assert "an operator has cancelled" in str(statement.exception()), statement.exception()
    if not is_control:
        owner.stop_process()
    statement = pool.submit(stream.execute_sql, "INSERT INTO copy VALUES (1)")
    wait_until(lambda: statement.done() or is_running(), "the next statement")
    if not statement.done():
        raise BugFound("expected the cancelled statement not to run again, but the status shows it")
    assert statement.exception().code in ("STREAM_EXPIRED", "TRANSACTION_ABORTED"), statement.exception()
    return f"the next statement got {statement.exception()}"


run_case(check_replay)
