"""Through `pagefill proxy`, a transaction commits without the statement whose request has failed.

The proxy's connections are refused during the second INSERT, which gets `UNAVAILABLE`. With `--expired-token`, that
request has an expired token instead. The client then sends COMMIT with its last baton, over plain HTTP.

Expected (docs/failover.md): "no part of it commits, even if you caught the first error". `--control` has no failure.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Stream, run_case
from support.clients import create_token
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.http import get_address
from support.http_relay import HttpRelay
from support.network import reject_connections
from support.proxy import start_proxy

CASES = [Case(bug=313), Case(bug=313, flags="--expired-token")]


def execute_statement(stream: Stream, sql: str) -> str:
    try:
        stream.execute_sql(sql)
    except RequestError as error:
        return error.code
    return "ok"


def check_transaction(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    token, expired_token = create_token(cluster, "app"), create_token(cluster, "app", "--expires-in", "1s")
    owner, _, _ = create_tenant(cluster, "app", token=token)
    relay = HttpRelay(get_address(owner))
    stream = Stream(f"http://{start_proxy(cluster, relay.url, '--seeds-only')}/t/app", token)
    time.sleep(4)
    stream.execute_sql("BEGIN", "INSERT INTO t VALUES (1, 'debit')")
    if not is_control and "--expired-token" in sys.argv:
        stream.token = expired_token
    elif not is_control:
        reject_connections(relay.port)
    insert_outcome = execute_statement(stream, "INSERT INTO t VALUES (2, 'credit')")
    cluster.heal_links()
    stream.token = token
    commit_outcome = execute_statement(stream, "COMMIT")
    rows = cluster.execute_sql("app", "SELECT value FROM t", token=token)
    summary = f"the second INSERT got {insert_outcome}, COMMIT got {commit_outcome}, and the rows are {rows}"
    if len(rows) == 1:
        raise BugFound(f"expected both rows or none: {summary}")
    return summary


run_case(check_transaction)
