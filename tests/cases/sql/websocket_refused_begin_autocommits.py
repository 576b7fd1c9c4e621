"""On a WebSocket, the statements that were pipelined after a refused BEGIN commit one by one.

Trigger: a client sends `BEGIN IMMEDIATE`, two INSERTs and ROLLBACK on one stream without waiting, and the front end
refuses the BEGIN. By default the BEGIN uses an `sql_id` whose `store_sql` failed with SQL_STORE_TOO_MANY. With
`--expired-token`, the token has expired, and the `hello` that renews it follows the BEGIN.

Expected (E9; "a statement that was sent as part of a transaction never runs in autocommit mode"): no row exists.
`--control` makes the BEGIN valid.
"""

import sys
import time

from harness import BugFound, Case, Cluster, run_case
from support.clients import create_tenant, create_token, start_cluster
from support.websocket import HranaSocket, build_execute, build_hello, build_request

CASES = [
    Case(bug=21),
    Case(bug=21, flags="--expired-token"),
]

MAX_STORED_SQL_COUNT = 1000


def check_refused_begin(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE t(id)", token=token)
    is_token_case = "--expired-token" in sys.argv
    client = HranaSocket(server, "acme")
    first_token = create_token(cluster, "acme", "--expires-in", "3s") if is_token_case and not is_control else token
    client.exchange_messages(build_hello(first_token), build_request(0, type="open_stream", stream_id=1))
    if is_token_case:
        time.sleep(4)
        messages = [build_execute(1, sql="BEGIN IMMEDIATE"), build_hello(token)]
    else:
        stored_ids = range(1, MAX_STORED_SQL_COUNT + (not is_control))
        client.exchange_messages(
            *(build_request(-id, type="store_sql", sql_id=id, sql=f"SELECT {id}") for id in stored_ids)
        )
        messages = [build_request(0, type="store_sql", sql_id=0, sql="BEGIN IMMEDIATE"), build_execute(1, sql_id=0)]
    statements = ["INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)", "ROLLBACK"]
    outcomes = client.exchange_messages(
        *messages, *(build_execute(id, sql=sql) for id, sql in enumerate(statements, 2))
    )
    if rows := cluster.execute_sql("acme", "SELECT id FROM t", token=token):
        raise BugFound(
            f"expected no row after BEGIN, INSERT, INSERT, ROLLBACK; got {rows}, with the responses {outcomes}"
        )
    return f"no row, with the responses {outcomes}"


run_case(check_refused_begin)
