"""Exceeds each stated limit through a server that is not the owner, under a memory cap (Linux)."""

import json
import os
import re
import resource
import time
import urllib.error
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import HTTP_OPENER, TENANT, TIMEOUT_SECONDS, Cluster, start_cluster

SERVE_FLAGS = (
    "--statement-timeout 5s --transaction-idle-timeout 3s --max-transaction-size 32MiB"
    " --max-sqlite-heap-size 256MiB --max-cursor-size 400MiB"
)
# The kernel's cap counts reserved addresses, so resident memory has a lower bound of its own.
MAX_DATA_BYTES = 4 << 30
MAX_RESIDENT_MB = 1024
MAX_CURSOR_GROWTH_MB = 150
SERIES = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {})"


class Gateway:
    """A client of a server that does not own the tenant."""

    def __init__(self, cluster: Cluster) -> None:
        self.token, self.address = cluster.create_token(TENANT), cluster.addresses["a"]
        cluster.call_tenant_api("PUT", "a")
        self.expect_code("OK", "CREATE TABLE t (value)")
        owner = cluster.get_owner("a")
        self.address = next(value for key, value in cluster.addresses.items() if key != owner)

    def post_json(self, path: str, body: object) -> Any:
        request = urllib.request.Request(
            f"http://{self.address}/t/{TENANT}/{path}",
            json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.token}"},
        )
        try:
            return HTTP_OPENER.open(request, timeout=TIMEOUT_SECONDS)
        except urllib.error.HTTPError as response:
            return response

    def execute_sql(self, sql: str, baton: str | None = None) -> Any:
        requests = [{"type": "execute", "stmt": {"sql": sql}}]
        return json.load(self.post_json("v3/pipeline", {"baton": baton, "requests": requests}))

    def continue_stream(self, sql: str, baton: str | None = None) -> str:
        response = self.execute_sql(sql, baton)
        assert "baton" in response, f"{sql}: {response}"
        return str(response["baton"])

    def query_integer(self, sql: str) -> int:
        result = self.execute_sql(sql)["results"][0]
        return int(result["response"]["result"]["rows"][0][0]["value"])

    def get_code(self, sql: str, baton: str | None = None) -> str:
        response = self.execute_sql(sql, baton)
        error = response["results"][0].get("error", {}) if "results" in response else response
        return str(error.get("code", "OK"))

    def expect_code(self, expected_code: str, sql: str, baton: str | None = None) -> None:
        code = self.get_code(sql, baton)
        assert code == expected_code, f"{sql[:200]}: expected {expected_code}, received {code}"


def get_peak_resident_mb(cluster: Cluster) -> list[int]:
    paths = [Path(f"/proc/{cluster.processes[name].pid}/status") for name in cluster.addresses]
    return [int(re.findall(r"VmHWM:\s*(\d+)", path.read_text())[0]) >> 10 for path in paths]


def check_cursor(cluster: Cluster, gateway: Gateway) -> None:
    """13 steps of 30 MB succeed, and the next one reaches --max-cursor-size."""
    initial_mb = get_peak_resident_mb(cluster)
    template = f"{SERIES} SELECT zeroblob(75000) FROM n"
    steps = [{"stmt": {"sql": template.format(row_count)}} for row_count in [300] * 13 + [3000]]
    lines = gateway.post_json("v3/cursor", {"batch": {"steps": steps}})
    entry_counts = Counter(
        entry.get("error", {}).get("code", entry.get("type")) for entry in map(json.loads, lines)
    )
    assert entry_counts["step_end"] == 13 and entry_counts["row"] > 4000, entry_counts
    assert entry_counts["RESPONSE_TOO_LARGE"] == 1, entry_counts
    growth_mb = [
        peak - initial
        for peak, initial in zip(get_peak_resident_mb(cluster), initial_mb, strict=True)
    ]
    print(f"a cursor of 400 MiB raised the servers' peak memory by {growth_mb} MiB")
    assert max(growth_mb) < MAX_CURSOR_GROWTH_MB


def check_statement_limits(cluster: Cluster, gateway: Gateway) -> None:
    large_values = ", ".join(f"zeroblob({15_000_000 + index}) || ''" for index in range(40))
    for expected_code, sql in [
        ("REQUEST_TOO_LARGE", "SELECT 1".ljust(32 << 20)),
        ("SQLITE_TOOBIG", f"SELECT '{'x' * (8 << 20)}'"),
        ("SQLITE_TOOBIG", f"SELECT randomblob({17 << 20})"),
        ("RESPONSE_TOO_LARGE", f"{SERIES.format(-1)} SELECT zeroblob(1000) FROM n"),
        ("RESPONSE_TOO_LARGE", f"{SERIES.format(-1)} SELECT {'NULL, ' * 99} NULL FROM n"),
        ("RESPONSE_TOO_LARGE", f"SELECT {'zeroblob(15000000), ' * 9} 1"),
        ("SQLITE_INTERRUPT", f"{SERIES.format(-1)} SELECT count(*) FROM n"),
        ("SQLITE_FULL", f"{SERIES.format(-1)} INSERT INTO t SELECT zeroblob(100000) FROM n"),
        ("SQLITE_NOMEM", f"SELECT length(max({large_values}))"),
    ]:
        gateway.expect_code(expected_code, sql)
        print(f"{expected_code}: peak memory {get_peak_resident_mb(cluster)} MiB")


def check_idle_transaction(gateway: Gateway) -> None:
    baton = gateway.continue_stream("BEGIN")
    baton = gateway.continue_stream("INSERT INTO t VALUES (1)", baton)
    # This write gets the lock once the idle transaction has been rolled back.
    gateway.expect_code("OK", "DELETE FROM t WHERE value = 2")
    gateway.expect_code("STREAM_EXPIRED", "COMMIT", baton)


def check_stream_limit(gateway: Gateway) -> None:
    with ThreadPoolExecutor(8) as pool:
        codes = Counter(pool.map(gateway.get_code, ["PRAGMA query_only = 1"] * 300))
    assert codes.keys() == {"OK", "OVERLOADED"} and codes["OK"] >= 256, codes


def check_request_limit(gateway: Gateway) -> None:
    """Queues more writes than a tenant admits behind a transaction that must still commit."""
    baton = gateway.continue_stream("BEGIN IMMEDIATE")
    with ThreadPoolExecutor(1200) as pool:
        futures = []
        for index in range(1200):
            futures.append(pool.submit(gateway.get_code, "INSERT INTO t VALUES (2)"))
            if index % 50 == 49:
                baton = gateway.continue_stream("SELECT 1", baton)
        while not any(future.done() for future in futures):
            baton = gateway.continue_stream("SELECT 1", baton)
            time.sleep(0.1)
        gateway.expect_code("OK", "COMMIT", baton)
        codes = Counter(future.result() for future in futures)
    print(f"1,200 concurrent writes: {dict(codes)}")
    assert codes["OVERLOADED"] > 0 and codes.keys() <= {"OK", "OVERLOADED", "SQLITE_BUSY"}
    assert gateway.query_integer("SELECT count(*) FROM t") == codes["OK"]


def test_each_limit_is_enforced() -> None:
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with start_cluster(os.environ["PAGEFILL_BINARY"], SERVE_FLAGS) as cluster:
        for node_id in cluster.addresses:
            process_id = cluster.processes[node_id].pid
            resource.prlimit(process_id, resource.RLIMIT_DATA, (MAX_DATA_BYTES, MAX_DATA_BYTES))
        gateway = Gateway(cluster)
        check_cursor(cluster, gateway)
        check_statement_limits(cluster, gateway)
        check_idle_transaction(gateway)
        check_request_limit(gateway)
        check_stream_limit(gateway)
        peak_mb = get_peak_resident_mb(cluster)
        assert max(peak_mb) < MAX_RESIDENT_MB, f"peak memory is {peak_mb} MiB"
