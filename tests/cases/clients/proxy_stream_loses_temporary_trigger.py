"""Through the proxy, a stream continues without the temporary trigger of an applied script whose outcome was unknown.

An HTTP client sends a script that creates an audit trigger and inserts a row. The proxy loses the cluster, and answers
`OUTCOME_UNKNOWN`. The stream's next insertion succeeds without its audit row. Expected: that row, or an error.
With `--transaction`, the script commits an open transaction, and the client then sends `ROLLBACK`. `--control` loses no response.
"""

import contextlib
import sys
import threading

from harness import BugFound, Case, Cluster, RequestError, Stream, run_case
from support.http_relay import HttpRelay, HttpRequest, HttpResponse
from support.proxy import start_proxy
from support.tenant import start_tenant_server

CASES = [Case(bug=540, expected_failure="expected an audit row"), Case(bug=540, flags="--transaction")]
SCRIPT = """
    CREATE TEMP TRIGGER log INSERT ON orders BEGIN INSERT INTO audit VALUES (new.id); END;
    INSERT INTO orders VALUES (1)
"""


def check_audit(cluster: Cluster, is_control: bool) -> str:
    server = start_tenant_server(cluster, "CREATE TABLE orders(id)", "CREATE TABLE audit(id)")
    relay, is_cut, is_healed = HttpRelay(f"{server.host}:8080"), threading.Event(), threading.Event()

    def drop_responses(request: HttpRequest) -> HttpResponse | None:
        if is_cut.is_set() and not is_healed.is_set():
            return None
        response = relay.forward_request(request)
        if b"TRIGGER" in request.body and response[0] == 200 and not is_control and not is_healed.is_set():
            return is_cut.set()
        return response

    relay.handle_request = drop_responses
    stream = Stream(f"http://{start_proxy(cluster, relay.url, '--seeds-only', '--timeout', '4s')}/t/app")
    has_transaction = "--transaction" in sys.argv
    stream.execute_sql("BEGIN IMMEDIATE" if has_transaction else "SELECT 1")
    try:
        stream.send_pipeline([{"type": "sequence", "sql": SCRIPT + "; COMMIT" * has_transaction}])
    except RequestError as error:
        assert error.code == "OUTCOME_UNKNOWN", error
    is_healed.set()
    if has_transaction:
        with contextlib.suppress(RequestError):
            stream.execute_sql("ROLLBACK")
    try:
        assert stream.execute_sql("SELECT id FROM orders") == [(1,)]
        stream.execute_sql("INSERT INTO orders VALUES (2)")
    except RequestError as error:
        return error.code
    if (rows := cluster.execute_sql("app", "SELECT id FROM audit")) != [(1,), (2,)]:
        raise BugFound(f"expected an audit row for orders 1 and 2, or an error; got {rows}")
    return "each order has an audit row"


run_case(check_audit)
