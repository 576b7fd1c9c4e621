"""The header `x-pagefill-client` must reach the tenant's owner, whichever release it runs.

Expected: before and after the upgrade, every server gives a native client SQLite's behavior.
"""

import json
import os
import signal
import urllib.request
from typing import Any

from harness import BugFound, Case, Cluster, Server, run_case

CASES = [Case()]

PREVIOUS_BINARY = os.environ["PAGEFILL_PREVIOUS_BINARY"]
STATEMENTS = ("DELETE FROM item WHERE 0", "SELECT 9e999", "SELECT CAST(x'ff' AS TEXT)", "SELECT last_insert_rowid()")
NATIVE_RESULTS = [[], ["Infinity"], ["/w"], ["0"]]


def summarize_result(entry: dict[str, Any]) -> Any:
    if "error" in entry:
        return entry["error"]["code"]
    return [value.get("value", value.get("base64")) for row in entry["response"]["result"]["rows"] for value in row]


def check_results(server: Server, statements: tuple[str, ...], expected: list[Any]) -> None:
    """Run `statements` as a native client."""
    body = {"requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]}
    request = urllib.request.Request(
        f"{server.url}/t/acme/v3/pipeline", json.dumps(body).encode(), {"x-pagefill-client": "case/1"}
    )
    with urllib.request.urlopen(request, timeout=60) as http_response:
        response = json.load(http_response)
    if (results := [summarize_result(entry) for entry in response["results"]]) != expected:
        raise BugFound(f"expected {expected} from {statements} through {server.node_id}, got {results}")


def check_upgrade(cluster: Cluster, _is_control: bool) -> None:
    cluster.start_store("--no-fsync")
    old_server = cluster.start_server("old", binary=PREVIOUS_BINARY)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE item (id)")
    servers = [cluster.start_server(f"s{index}") for index in range(3)]
    assert cluster.call_admin("GET", "tenants/acme")["owner"] == "old"
    for server in servers:
        check_results(server, STATEMENTS, NATIVE_RESULTS)
    old_server.stop_process(signal.SIGTERM)
    for server in servers:
        check_results(server, STATEMENTS, NATIVE_RESULTS)
        check_results(server, STATEMENTS[1:], NATIVE_RESULTS[1:])


run_case(check_upgrade)
