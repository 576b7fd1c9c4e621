"""A stopping server accepts a connection, and closes it before its request although the listener stays open.

A transaction stays open after the SIGTERM of its router. 2 s later a client connects, and sends its request
0.6 s later. It must get a response or a refused connection, which is safe to retry. `--control` omits the signal.
"""

import time
from http.client import HTTPConnection

from harness import BugFound, Case, run_case

CASES = [Case(bug=238)]


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", "2", "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    router = cluster.wait_for_group("app")[2]
    cluster.open_stream("app", router).execute_sql("BEGIN")
    if not is_control:
        router.process.terminate()
    time.sleep(2)
    connection = HTTPConnection(router.url.removeprefix("http://"), timeout=30)
    try:
        connection.connect()
    except ConnectionRefusedError:
        return "the connection was refused"
    time.sleep(0.6)
    try:
        connection.request("POST", "/t/app/v3/pipeline", '{"requests": [{"type": "close"}]}')
        status = connection.getresponse().status
    except ConnectionError as error:
        raise BugFound(f"expected a response on the accepted connection, got {error!r}") from None
    assert status == 200, status
    return "the request was answered"


run_case(run_scenario)
