"""If an admin client disconnects during `PATCH`, the setting is stored but not announced, and takes effect later.

The client disconnects while the store writes the manifest. The status then shows no quota and a write exceeds it. After
the next snapshot the quota is in force. With `--revoke`, a token works after the abandoned revocation, and stops later.

Expected: the setting is either in force or never applied. `--control` waits for the response.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request
from support.clients import create_token
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.sql import try_sql

CASES = [Case(bug=308, expected_failure="."), Case(bug=308, flags="--revoke", expected_failure=".")]


def check_setting(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    token = create_token(cluster, "app")
    owner, _, witness = create_tenant(cluster, "app", token=token)
    time.sleep(2)
    method, path, body = ("POST", "/revoke", {}) if "--revoke" in sys.argv else ("PATCH", "", {"size_quota": "64KiB"})
    cluster.set_store_faults({"kind": "slow", "delay_ms": 1000, "method": "PUT", "key_contains": "app/manifest"})
    try:
        url = f"{witness.url}/admin/v1/tenants/app{path}"
        status, response = send_request(method, url, body, cluster.admin_token, timeout=30 if is_control else 0.6)
        assert status < 300, response
    except RequestError:
        assert not is_control
    cluster.set_store_faults()
    time.sleep(5)

    def read_state() -> tuple[object, str]:
        quota = cluster.call_admin("GET", "tenants/app")["size_quota_bytes"]
        result = try_sql(cluster, "app", "INSERT INTO t(value) VALUES (zeroblob(200000))", via=owner, token=token)
        return quota, result.code if isinstance(result, RequestError) else "ok"

    first_state = read_state()
    cluster.call_admin("POST", "tenants/app/snapshot")
    second_state = read_state()
    summary = f"the quota and a write's outcome were {first_state} after 5 s, and {second_state} after a snapshot"
    if first_state != second_state:
        raise BugFound(f"expected no change without an admin request: {summary}")
    return summary


run_case(check_setting)
