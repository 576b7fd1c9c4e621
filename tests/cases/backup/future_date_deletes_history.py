"""While the store's `Date` is 25 hours ahead, servers delete history that is seconds old, despite correct clocks.

The fault lasts 15 s, and the retention is 24 hours. `POST gc` stands for the hourly collection. With `--deletion`, a
tenant that was deleted before the fault cannot be undeleted. With `--revoke`, a revocation during the fault refuses
every token, also new ones, for 25 hours after it. `--control` sets `offset_s` to 0.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.clients import create_token
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.tenant import try_statement

CASES = [
    Case(bug=341),
    Case(bug=341, flags="--deletion"),
    Case(bug=341, flags="--revoke"),
]
RESOURCES = Resources(seconds=60)


def try_admin(cluster: Cluster, method: str, path: str, body: object = None) -> object:
    try:
        return cluster.call_admin(method, path, body)
    except RequestError as error:
        return str(error)


def check_history(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    token = create_token(cluster, "app")
    create_tenant(cluster, "app", token=token)
    cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('paid')", token=token)
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    if "--deletion" in sys.argv:
        cluster.call_admin("DELETE", "tenants/app")
    elif "--revoke" not in sys.argv:
        cluster.execute_sql("app", "DELETE FROM t", token=token)
        cluster.call_admin("POST", "tenants/app/compact")

    cluster.set_store_faults({"kind": "shift_date", "offset_s": 0 if is_control else 25 * 3600})
    time.sleep(5)
    if "--deletion" in sys.argv:
        # A deletion starts the sweep that otherwise runs periodically.
        cluster.call_admin("PUT", "tenants/other")
        cluster.call_admin("DELETE", "tenants/other")
    else:
        try_admin(cluster, "POST", "tenants/app/revoke" if "--revoke" in sys.argv else "tenants/app/gc")
    time.sleep(10)
    cluster.set_store_faults()
    time.sleep(5)

    if "--revoke" in sys.argv:
        response = try_admin(cluster, "POST", "tenants/app/revoke")
        issued_token = cluster.call_admin("POST", "tenants/app/tokens", {})["token"]
        tokens = [create_token(cluster, "app"), issued_token]
    elif "--deletion" in sys.argv:
        response, tokens = try_admin(cluster, "POST", "tenants/app/undelete"), [token]
    else:
        response, tokens = try_admin(cluster, "POST", "tenants/app/restore", {"txid": txid}), [token]
    results = [try_statement(cluster, "SELECT value FROM t", token=token) for token in tokens]
    if any(result != [("paid",)] for result in results):
        raise BugFound(
            f"expected the row after the fault has ended, got {results}; the last admin request got {response}"
        )
    return "the row is readable"


run_case(check_history)
