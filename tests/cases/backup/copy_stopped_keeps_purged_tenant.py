"""A purged tenant's data stays in the copy for good if `copy` is stopped during the round that copies the purge.

Trigger: a tenant is copied, deleted and purged. `copy --interval` gets SIGTERM 2 s after it has written
the tombstone to the copy, while it waits 5.5 s to delete the objects. Three complete rounds follow.

Expected (docs/disaster-recovery.md, docs/undo.md): "You can stop it at any moment", "Deletions, purges and
expiry are copied too", "A copy follows in its next round". The copy holds none of the tenant's layers or commits.

`--control` stops `copy` after that round.
"""

import signal
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.backup import COPY_BUCKET, run_copy, start_copy
from support.store import list_keys, send_object_request

CASES = [Case(bug=80)]


def list_data_keys() -> list[str]:
    """Return the tenant's layers and its log records that are larger than an empty seal."""
    log_keys = list_keys(COPY_BUCKET, "/acme/log/")
    commit_keys = [key for key in log_keys if len(send_object_request("GET", COPY_BUCKET, key)) > 32]
    return list_keys(COPY_BUCKET, "/acme/layers/") + commit_keys


def run_stopped_copy_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(secret)")
    for _ in range(20):
        cluster.execute_sql("acme", "INSERT INTO t VALUES (randomblob(20000))")
    assert run_copy(cluster)[0].returncode == 0
    cluster.call_admin("DELETE", "tenants/acme")
    cluster.call_admin("POST", "tenants/acme/purge")

    copier = start_copy(cluster, "copier", "--interval", "1m")
    wait_until(lambda: not list_keys(COPY_BUCKET, "tenants/acme"), "the tombstone in the copy")
    time.sleep(2)
    if is_control:
        wait_until(lambda: "tenant_count" in (cluster.directory / "copier.log").read_text(), "the round's report")
    copier.send_signal(signal.SIGTERM)
    assert copier.wait(10) == 0

    for _ in range(3):
        result, report = run_copy(cluster)
        assert result.returncode == 0, result.stderr
    if keys := list_data_keys():
        byte_count = sum(len(send_object_request("GET", COPY_BUCKET, key)) for key in keys)
        raise BugFound(
            f"expected no data of the purged tenant in the copy; got {len(keys)} objects with {byte_count} bytes "
            f"after 3 successful rounds; the last report is {report}"
        )
    return "the copy holds no data of the purged tenant"


run_case(run_stopped_copy_case)
