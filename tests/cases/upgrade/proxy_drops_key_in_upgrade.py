"""During a rolling upgrade, the proxy removes an application's `Idempotency-Key` and sends the write again without
it. Every copy is then applied.

The tenant's owner runs `PAGEFILL_PREVIOUS_BINARY`, and the proxy calls only an upgraded server. `--control` sends
the copies to that server, which refuses them.
"""

import http.client
import json
import os

from harness import BINARY, BugFound, Case, Cluster, run_case, send_request, wait_until
from support.cluster import SMALL_SERVER_FLAGS, wait_for_members

CASES = [Case(bug=310, expected_failure=".")]
PROXY_ADDRESS = "127.0.0.1:8000"


def send_keyed_insert(address: str) -> str:
    insert = {"type": "execute", "stmt": {"sql": "INSERT INTO t(value) VALUES ('payment')"}}
    connection = http.client.HTTPConnection(address, timeout=70)
    body = json.dumps({"requests": [insert, {"type": "close"}]})
    connection.request("POST", "/t/app/v2/pipeline", body, {"Idempotency-Key": "payment-1"})
    response = connection.getresponse()
    return f"{response.status} {json.loads(response.read()).get('code', 'OK')}"


def check_payment(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    old_server = cluster.start_server("s1", *SMALL_SERVER_FLAGS, binary=os.environ["PAGEFILL_PREVIOUS_BINARY"])
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(id INTEGER PRIMARY KEY, value)")
    new_servers = [cluster.start_server(node_id, *SMALL_SERVER_FLAGS) for node_id in ("s2", "s3")]
    wait_for_members(cluster, [old_server, *new_servers])
    if cluster.wait_for_group("app")[0] is not old_server:
        raise RuntimeError("the tenant has left the server of the previous release")
    cluster.start_process("proxy", [BINARY, "proxy", "--url", new_servers[0].url, "--seeds-only"])
    wait_until(lambda: send_request("GET", f"http://{PROXY_ADDRESS}/health"), "the proxy")

    address = f"{new_servers[0].host}:8080" if is_control else PROXY_ADDRESS
    responses = [send_keyed_insert(address) for _ in range(3)]
    ((row_count,),) = cluster.execute_sql("app", "SELECT count(*) FROM t")
    if row_count > 1:
        raise BugFound(f"expected at most 1 row for one key, got {row_count}; responses: {responses}")
    return f"{row_count} rows; responses: {responses}"


run_case(check_payment)
