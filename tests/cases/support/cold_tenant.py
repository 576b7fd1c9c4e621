"""Opens tenants whose files have holes, and measures the store traffic of one request."""

import time
from dataclasses import dataclass
from typing import Any

from harness import STORE_URL, Cluster, RequestError, Server, send_request, wait_until
from support.cluster import SMALL_SERVER_FLAGS

# At this rate the fill outlasts every case, as the fill of 30 GB after a rack loss outlasts a statement.
SLOW_FILL_FLAGS = (*SMALL_SERVER_FLAGS, "--fill-mb-per-s", 1)


def build_series(row_count: int) -> str:
    """Return a WITH clause that defines `series(i)` from 1 to `row_count`."""
    return f"WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {row_count})"


def fail_over_tenant(cluster: Cluster, tenant: str) -> Server:
    """Start three servers, kill the owner of `tenant`, and return the new owner, whose file has holes."""
    cluster.start_servers(3, *SLOW_FILL_FLAGS)
    cluster.execute_sql(tenant, "PRAGMA user_version = 1")
    owner, standby, _ = cluster.wait_for_group(tenant)
    wait_until(lambda: cluster.call_admin("GET", f"tenants/{tenant}")["standby_has_hot_pages"], "the standby's cache")
    owner.stop_process(wipe_disk=True)
    wait_until(lambda: cluster.execute_sql(tenant, "PRAGMA user_version = 2", via=standby) == [], "the failover")
    return cluster.servers[cluster.call_admin("GET", f"tenants/{tenant}", via=standby)["owner"]]


@dataclass
class Measurement:
    result: list[tuple[Any, ...]] | RequestError
    seconds: float
    get_count: int
    megabytes: float

    def __str__(self) -> str:
        return f"{self.result} after {self.seconds:.1f} s, {self.get_count} GETs and {self.megabytes:.0f} MB"


def measure_request(
    server: Server, cluster: Cluster, tenant: str, *statements: str, timeout: float = 110
) -> Measurement:
    """Run `statements` as one pipeline. The counts are those of the whole store, so they include the fill."""
    before, started_at = send_request("GET", f"{STORE_URL}/_stats")[1], time.monotonic()
    stream = cluster.open_stream(tenant, server)
    stream.timeout = timeout
    try:
        result = stream.execute_sql(*statements, close=True)
    except RequestError as error:
        result = error
    seconds, after = time.monotonic() - started_at, send_request("GET", f"{STORE_URL}/_stats")[1]
    return Measurement(
        result, seconds, after["get_count"] - before["get_count"], (after["bytes_sent"] - before["bytes_sent"]) / 1e6
    )
