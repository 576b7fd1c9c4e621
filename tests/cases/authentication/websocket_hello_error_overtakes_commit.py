"""The `hello_error` of a failed token renewal overtakes the response of an earlier write, which commits.

Trigger: a client sends an INSERT and then a second `hello` with an expired token. A Hrana client treats `hello_error`
as fatal, and fails its pending requests with that error's code.

Expected (E3): the INSERT's response precedes the `hello_error`, or the INSERT is not applied.
`--control` waits for the INSERT's response before it sends the `hello`.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.clients import create_tenant, create_token, start_cluster
from support.websocket import HranaSocket, build_execute, build_hello, build_request

CASES = [Case(bug=32)]


def check_response_order(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    expired_token = create_token(cluster, "acme", "--expires-in", "1s")
    cluster.execute_sql("acme", "CREATE TABLE t(id)", token=token)
    time.sleep(3)
    client = HranaSocket(server, "acme")
    client.exchange_messages(build_hello(token), build_request(0, type="open_stream", stream_id=1))
    messages = [build_execute(1, sql="INSERT INTO t VALUES (1)"), build_hello(expired_token)]
    if is_control:
        outcomes = [client.exchange_messages(message)[0] for message in messages]
    else:
        outcomes = client.exchange_messages(*messages)
    rows = cluster.execute_sql("acme", "SELECT id FROM t", token=token)
    if rows and outcomes[0].startswith("hello_error"):
        raise BugFound(
            f"expected the INSERT's response first, or no row; got the order {outcomes}, and the rows {rows}"
        )
    return f"the order is {outcomes}"


run_case(check_response_order)
