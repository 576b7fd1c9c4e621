"""`pagefill usage` counts one cursor or dump as one request for each MiB of its result.

Trigger: a result of over 1 MiB. There is no fault.
Expected: each HTTP request adds 1 to `request_count`. `--control` uses rows of 10 bytes.
"""

import json

from harness import BugFound, Case, Cluster, run_case, send_request

CASES = [Case(bug=240)]

ROW_COUNT = 2000
STATEMENT = {"sql": "SELECT * FROM files"}


def run_usage_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    (server,) = cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme",
        f"CREATE TABLE files AS WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT {ROW_COUNT}) "
        f"SELECT id, randomblob({10 if is_control else 5000}) AS content FROM ids",
    )

    def get_request_count() -> int:
        report = json.loads(cluster.run_cli("usage", "acme", "--json", "--url", server.url).stdout)
        return report["tenants"][0]["request_count"]

    request_counts = {}
    for method, path, body in (
        ("POST", "v3/pipeline", {"requests": [{"type": "execute", "stmt": STATEMENT}, {"type": "close"}]}),
        ("POST", "v3/cursor", {"batch": {"steps": [{"stmt": STATEMENT}]}}),
        ("GET", "dump", None),
    ):
        initial_count = get_request_count()
        assert send_request(method, f"{server.url}/t/acme/{path}", body)[0] == 200
        request_counts[path] = get_request_count() - initial_count
    if set(request_counts.values()) != {1}:
        raise BugFound(f"expected each request to add 1 to request_count, actual {request_counts}")
    return str(request_counts)


run_case(run_usage_case)
