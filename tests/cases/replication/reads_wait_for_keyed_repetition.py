"""While a repetition waits for a keyed script whose first copy has lost its client, the tenant's reads fail.

The script has an INSERT, an endless schema change and another INSERT. `--control` keeps the first copy connected.
"""

import http.client
import json

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.http import build_pipeline
from support.sql import generate_series
from support.tenant import start_group, try_statement

CASES = [Case(bug=517, expected_failure="expected a read beside the script")]
RESOURCES = Resources(cores=1.2)
ENDLESS_STATEMENT = f"CREATE TABLE totals AS {generate_series(10**10)} SELECT count(*) FROM series"
PIPELINE = build_pipeline("INSERT INTO t VALUES (1, 'first')", ENDLESS_STATEMENT, "INSERT INTO t VALUES (2, 'last')")


def check_read(cluster: Cluster, is_control: bool) -> str:
    owner, _, router = start_group(cluster)

    def get_schema_change() -> dict | None:
        return cluster.call_admin("GET", "tenants/app", via=owner)["schema_change"]

    def send_copy(host: str) -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection(host, 8080)
        connection.request("POST", "/t/app/v3/pipeline", json.dumps(PIPELINE), {"Idempotency-Key": "a"})
        return connection

    connections = [send_copy(router.host)]
    wait_until(get_schema_change, "the schema change")
    connections.append(send_copy(owner.host))
    if not is_control:
        router.stop_process()
    result = try_statement(cluster, "SELECT count(*) FROM t", via=owner)
    assert get_schema_change(), "the script was cancelled although its repetition waits"
    if not isinstance(result, list):
        raise BugFound(f"expected a read beside the script, got {result}")
    return f"the read returned {result}"


run_case(check_read)
