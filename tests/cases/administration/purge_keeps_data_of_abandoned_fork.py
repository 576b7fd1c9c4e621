"""`purge` succeeds, and the whole database stays in the bucket for a fork that was never created.

Trigger: `pagefill fork` is interrupted with SIGINT after it has pinned the source's layers. The source is then deleted
and purged. The fork's name has no tenant, so it can be neither deleted nor purged.

Expected (docs/undo.md): `purge` "returns when their objects are gone", except for data that a fork uses.

`--control` lets the fork finish, and deletes and purges it.
"""

import secrets
import signal
import time

from harness import BINARY, BugFound, Case, Cluster, run_case, wait_until
from support.backup import SOURCE_BUCKET
from support.cluster import SMALL_SERVER_FLAGS, import_database
from support.store import list_keys, send_object_request

CASES = [Case(bug=437)]


def check_purge(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    [server] = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    url_flags = ("--url", server.url)
    # The sweeps then run every 10 s, and not every 10 minutes.
    cluster.run_cli("settings", "--retention", "10s", *url_flags)
    values = [secrets.token_bytes(200) for _ in range(20)]
    import_database(
        cluster, "acme", "CREATE TABLE t(value)", *(f"INSERT INTO t VALUES (x'{value.hex()}')" for value in values)
    )

    # The slow write of the boot pack leaves time for the signal.
    cluster.set_store_faults({"kind": "slow", "method": "PUT", "key_contains": "/staging/boot", "delay_ms": 2000})
    fork = cluster.start_process("fork", [BINARY, "fork", "acme", "staging", *url_flags])
    [manifest_key] = list_keys(SOURCE_BUCKET, "/acme/manifest")
    wait_until(lambda: b"staging" in send_object_request("GET", SOURCE_BUCKET, manifest_key), "the fork's pin")
    if not is_control:
        fork.send_signal(signal.SIGINT)
    fork.wait()
    time.sleep(3)

    cluster.run_cli("delete", "acme", "--yes", *url_flags)
    for command in ("delete", "purge"):
        cluster.run_cli(command, "staging", "--yes", *url_flags, check=is_control)
    cluster.run_cli("purge", "acme", "--yes", *url_flags)
    tenants = cluster.call_admin("GET", "tenants")
    assert not tenants, tenants
    time.sleep(0 if is_control else 30)
    contents = b"".join(send_object_request("GET", SOURCE_BUCKET, key) for key in list_keys(SOURCE_BUCKET, "/layers/"))
    if row_count := sum(value[50:82] in contents for value in values):
        raise BugFound(
            f"expected no row in the bucket, got {row_count} of {len(values)} 30 s after the purge, with no tenant"
        )
    return "the bucket has no row of the tenant"


run_case(check_purge)
