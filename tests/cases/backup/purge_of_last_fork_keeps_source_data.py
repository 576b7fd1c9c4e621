"""After `purge` of a tenant and then of its only fork, the bucket still has every row.

Trigger: the source is purged first, while the fork uses its layers. No fault.

Expected (docs/undo.md): `purge` "returns when their objects ... are gone", except for data that a fork uses. No tenant
is left here. `--control` purges the fork first.
"""

import secrets
import time

from harness import BugFound, Case, Cluster, run_case
from support.backup import SOURCE_BUCKET
from support.cluster import import_database, start_cluster
from support.store import list_keys, send_object_request

CASES = [Case(bug=484)]


def check_purge(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1)
    url_flags = ("--url", server.url)
    values = [secrets.token_bytes(200) for _ in range(20)]
    import_database(
        cluster, "acme", "CREATE TABLE t(value)", *(f"INSERT INTO t VALUES (x'{value.hex()}')" for value in values)
    )
    cluster.run_cli("fork", "acme", "staging", *url_flags)
    for tenant in ["staging", "acme"] if is_control else ["acme", "staging"]:
        cluster.run_cli("delete", tenant, "--yes", *url_flags)
        # The sweep that follows the deletion ends first.
        time.sleep(2)
        cluster.run_cli("purge", tenant, "--yes", *url_flags)
    assert not cluster.call_admin("GET", "tenants")
    time.sleep(0 if is_control else 10)
    keys = list_keys(SOURCE_BUCKET, "/layers/")
    contents = b"".join(send_object_request("GET", SOURCE_BUCKET, key) for key in keys)
    if row_count := sum(value[50:82] in contents for value in values):
        raise BugFound(
            f"expected no row in the bucket, got {row_count} of {len(values)} 10 s after both purges: {keys}"
        )
    return "the bucket has no row of the tenant"


run_case(check_purge)
