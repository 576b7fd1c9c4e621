"""Helpers that the scripts in this directory share."""

import http.client
import re
import sys
import time
from typing import Any

from harness import STORE_URL, Cluster, RequestError, Server, wait_until

SERVER_FLAGS = ("--worker-threads", 2, "--wal-size", "8MiB")


def get_option(name: str, default: str) -> str:
    return sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default


def create_tenant(cluster: Cluster, tenant: str, durability: str = "bucket", token: str | None = None) -> list[Server]:
    """Create `tenant` with the table `t`, and return its owner, standby and witness."""
    cluster.call_admin("PUT", f"tenants/{tenant}")
    cluster.execute_sql(tenant, "CREATE TABLE t(id INTEGER PRIMARY KEY, value)", token=token)
    cluster.wait_for_group(tenant)
    if durability == "replicated":
        cluster.call_admin("PATCH", f"tenants/{tenant}", {"durability": durability})
        wait_until(lambda: cluster.call_admin("GET", f"tenants/{tenant}")["is_replicating"], "replication")
    return cluster.wait_for_group(tenant)


def try_sql(cluster: Cluster, tenant: str, *statements: str, via: Server, token: str | None = None) -> Any:
    """Return the rows of the last statement, or the `RequestError`."""
    try:
        return cluster.execute_sql(tenant, *statements, via=via, token=token)
    except RequestError as error:
        return error


def retry_sql(
    cluster: Cluster, tenant: str, sql: str, via: Server, timeout: float = 20, token: str | None = None
) -> Any:
    """Repeat `try_sql` until it returns rows or `timeout` seconds have passed."""
    deadline = time.monotonic() + timeout
    while isinstance(result := try_sql(cluster, tenant, sql, via=via, token=token), RequestError):
        if time.monotonic() > deadline:
            break
        time.sleep(0.2)
    return result


def send_store_request(method: str, path: str) -> tuple[int, str]:
    """Send an S3 request to the stand-in store, which reads the access key id and verifies no signature."""
    connection = http.client.HTTPConnection(STORE_URL.removeprefix("http://"), timeout=30)
    authorization = (
        "AWS4-HMAC-SHA256 Credential=script/20270101/us-east-1/s3/aws4_request, SignedHeaders=host, Signature=0"
    )
    connection.request(method, f"/pagefill{path}", headers={"Authorization": authorization})
    response = connection.getresponse()
    return response.status, response.read().decode(errors="replace")


def list_log_keys(tenant: str) -> list[str]:
    _, listing = send_store_request("GET", "?list-type=2")
    return [key for key in re.findall("<Key>(.*?)</Key>", listing) if f"{tenant}/log/" in key]


def delete_object(key: str) -> None:
    status, response = send_store_request("DELETE", f"/{key}")
    assert status == 204, response
