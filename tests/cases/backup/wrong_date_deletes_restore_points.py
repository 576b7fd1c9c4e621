"""One store reply with a wrong `Date` header deletes history that is seconds old, at a retention of 24 hours.

Trigger: the fault `shift_date` with `count` 1. One flag selects the reply:
- default: the GET of `cluster/settings` in a collection is 25 hours ahead. `POST gc` stands for the hourly collection.
- `--behind`: the same reply is 25 hours behind. A second collection follows with correct dates.
- `--deletion`: the GET of `cluster/settings` in the sweep that follows every deletion is 25 hours ahead.

Expected (U1, U12, U15): every state of the last 24 hours can be restored, and a deleted tenant can be undeleted.
`--control` sets `offset_s` to 0.
"""

import sys
import time

from harness import STORE_URL, BugFound, Case, Cluster, RequestError, run_case, send_request
from support.backup import SOURCE_BUCKET, query_backup
from support.store import list_keys

CASES = [
    Case(bug=30),
    Case(bug=30, flags="--behind"),
    Case(bug=30, flags="--deletion"),
]

OFFSET_SECONDS = 25 * 3600


def shift_one_date(cluster: Cluster, offset_seconds: int) -> None:
    selector = {"method": "GET", "key_contains": "cluster/settings", "count": 1}
    cluster.set_store_faults({"kind": "shift_date", "offset_s": offset_seconds} | selector)


def get_fault_count() -> int:
    return send_request("GET", f"{STORE_URL}/_stats")[1]["fault_count"]


def check_deletion(cluster: Cluster, offset_seconds: int) -> str:
    shift_one_date(cluster, offset_seconds)
    cluster.call_admin("DELETE", "tenants/shop")
    time.sleep(10)
    try:
        cluster.call_admin("POST", "tenants/shop/undelete")
    except RequestError as error:
        raise BugFound(
            f"expected undelete to succeed 10 s after the deletion; after {get_fault_count()} shifted reply it gives "
            f"{error}, and the bucket has the layers {list_keys(SOURCE_BUCKET, '/shop/layers/')}"
        ) from error
    return "the tenant was undeleted"


def check_retention(cluster: Cluster, is_control: bool) -> str:
    offset_seconds = 0 if is_control else OFFSET_SECONDS
    cluster.start_store("--no-fsync")
    cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE orders(id)", "INSERT INTO orders VALUES (1), (2), (3)")
    txid = cluster.call_admin("GET", "tenants/shop")["txid"]
    cluster.wait_for_group("shop")
    if "--deletion" in sys.argv:
        return check_deletion(cluster, offset_seconds)
    cluster.execute_sql("shop", "DELETE FROM orders")
    cluster.call_admin("POST", "tenants/shop/compact")
    assert query_backup(cluster, SOURCE_BUCKET, "shop", "SELECT count(*) FROM orders", "--txid", txid) == [(3,)]

    record_count = len(list_keys(SOURCE_BUCKET, "/shop/log/"))
    shift_one_date(cluster, -offset_seconds if "--behind" in sys.argv else offset_seconds)
    cluster.call_admin("POST", "tenants/shop/gc")
    if "--behind" in sys.argv:
        cluster.call_admin("POST", "tenants/shop/gc")
    try:
        cluster.call_admin("POST", "tenants/shop/restore", {"txid": txid})
    except RequestError as error:
        raise BugFound(
            f"expected txid {txid}, which is seconds old, to be restorable; after {get_fault_count()} shifted reply the "
            f"restore gives {error}; {len(list_keys(SOURCE_BUCKET, '/shop/log/'))} of {record_count} log records remain"
        ) from error
    assert cluster.execute_sql("shop", "SELECT count(*) FROM orders") == [(3,)]
    return f"txid {txid} was restored"


run_case(check_retention)
