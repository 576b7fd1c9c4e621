"""A write that returns over 32 MiB, and whose response is lost once, waits for the whole timeout and stays unknown.

The tenant is reachable throughout, and its owner knows that the write has committed. `--control` returns 4 MB.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import PythonClient
from support.http import get_address
from support.http_relay import HttpRelay, HttpRequest, HttpResponse
from support.tenant import start_group

CASES = [Case(bug=462)]

TIMEOUT_SECONDS = 10
PROGRAM = f"""
import json, sys, pagefill
connection = pagefill.connect(sys.argv[1], isolation_level=None, seeds_only=True, timeout={TIMEOUT_SECONDS})
try:
    connection.execute("UPDATE t SET value = 1 RETURNING printf('%.*c', ?, 'x')", (int(sys.argv[2]),)).fetchall()
    print(json.dumps("success"))
except pagefill.Error as error:
    print(json.dumps(str(error)))
"""


def check_outcome(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    series = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 4000)"
    cluster.execute_sql("app", f"{series} INSERT INTO t SELECT i, 0 FROM n")
    relay, lost_requests = HttpRelay(get_address(owner)), []

    def drop_first_large_response(request: HttpRequest) -> HttpResponse | None:
        response = relay.forward_request(request)
        if len(response[2]) > 1_000_000 and not lost_requests:
            lost_requests.append(request)
            return None
        return response

    relay.handle_request = drop_first_large_response
    start = time.monotonic()
    outcome = PythonClient(cluster, PROGRAM, f"{relay.url}/t/app/", 1000 if is_control else 10_000).read_json()
    seconds = time.monotonic() - start
    assert lost_requests and cluster.execute_sql("app", "SELECT min(value) FROM t") == [(1,)]
    if outcome != "success" and seconds > TIMEOUT_SECONDS:
        raise BugFound(f"expected a success or a prompt error, got {outcome!r} after {seconds:.0f} s")
    return outcome


run_case(check_outcome)
