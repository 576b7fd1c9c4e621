"""`pagefill proxy` applies a repeated request twice, because it drops `Idempotency-Key` on a stream with state.

The first copy times out while the store is stopped. With `--commit`, the request is a `COMMIT`, whose second copy
gets `STREAM_EXPIRED` although the transaction has committed. `--control` sends both copies to a server instead.
"""

import http.client
import json
import signal
import sys
from urllib.parse import urlsplit

from harness import BINARY, BugFound, Case, Cluster, Stream, run_case, send_request, wait_until
from support.cluster import SMALL_SERVER_FLAGS, create_tenant

CASES = [Case(), Case(flags="--commit")]
PROXY_URL = "http://127.0.0.1:8000"
INSERT_SQL = "INSERT INTO t(value) VALUES ('payment')"


def send_keyed_copy(url: str, body: str, timeout: float) -> tuple[int, str]:
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout)
    try:
        connection.request("POST", "/t/app/v3/pipeline", body, {"Idempotency-Key": "payment-1"})
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def check_repeated_request(cluster: Cluster, is_control: bool) -> str:
    store = cluster.start_store()
    cluster.start_servers(3, *SMALL_SERVER_FLAGS, "--transaction-idle-timeout", "60s")
    owner, _, _ = create_tenant(cluster, "app")
    cluster.start_process("proxy", [BINARY, "proxy", "--url", owner.url])
    wait_until(lambda: send_request("GET", f"{PROXY_URL}/health"), "the proxy")
    url, is_commit = owner.url if is_control else PROXY_URL, "--commit" in sys.argv

    stream = Stream(f"{url}/t/app")
    stream.execute_sql(*(["BEGIN", INSERT_SQL] if is_commit else ["PRAGMA recursive_triggers = ON"]))
    request = {"type": "execute", "stmt": {"sql": "COMMIT" if is_commit else INSERT_SQL}}
    body = json.dumps({"baton": stream.baton, "requests": [request, {"type": "close"}]})
    store.send_signal(signal.SIGSTOP)
    try:
        first_response = send_keyed_copy(url, body, timeout=1)
    except TimeoutError:
        first_response = None
    store.send_signal(signal.SIGCONT)
    assert first_response is None or first_response[0] != 200, "a commit succeeded without the store"
    # The read waits until the first copy has ended.
    Stream(f"{url}/t/app").execute_sql("SELECT count(*) FROM t", close=True)

    status, text = send_keyed_copy(url, body, timeout=60)
    [(row_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM t")
    if row_count != (1 if status == 200 else 0):
        raise BugFound(f"the second copy got status {status}, and the row count is {row_count}: {text}")
    return f"the second copy got status {status}, and the row count is {row_count}"


run_case(check_repeated_request)
