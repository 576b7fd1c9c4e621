"""`usage` counts the rows of a large cursor or dump twice if it is the first request of a tenant without an owner.

There is one server, and no fault. Expected: each request adds ROW_COUNT to `read_row_count`.
`--control` opens the tenant first.
"""

import json
import sqlite3

from harness import BugFound, Case, run_case, send_request

CASES = [Case(bug=240)]

ROW_COUNT = 2000
STATEMENT = {"sql": "SELECT * FROM files"}


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    (server,) = cluster.start_servers(1, "--wal-size", "8MiB", "--worker-threads", "2")
    source_path = cluster.directory / "source.db"
    sqlite3.connect(source_path).executescript(
        f"CREATE TABLE files AS WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT {ROW_COUNT}) "
        "SELECT id, randomblob(1000) AS content FROM ids"
    )
    row_counts = {}
    for tenant, method, path, body in (
        ("pipeline", "POST", "v3/pipeline", {"requests": [{"type": "execute", "stmt": STATEMENT}, {"type": "close"}]}),
        ("cursor", "POST", "v3/cursor", {"batch": {"steps": [{"stmt": STATEMENT}]}}),
        ("dump", "GET", "dump", None),
    ):
        cluster.run_cli("import", *cluster.store_flags, tenant, source_path)
        if is_control:
            cluster.execute_sql(tenant, "PRAGMA user_version = 1")
        assert send_request(method, f"{server.url}/t/{tenant}/{path}", body)[0] == 200
        report = json.loads(cluster.run_cli("usage", tenant, "--json", "--url", server.url).stdout)
        row_counts[tenant] = report["tenants"][0]["read_row_count"]
    if set(row_counts.values()) != {ROW_COUNT}:
        raise BugFound(f"expected each request to add {ROW_COUNT} to read_row_count, actual {row_counts}")
    return str(row_counts)


run_case(run_scenario)
