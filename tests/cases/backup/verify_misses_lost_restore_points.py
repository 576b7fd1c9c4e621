"""`verify --all` succeeds although the store has lost an object that retained restore points need.

Trigger: the lost object is a snapshot that a later one has replaced. With `--deleted`, it is the only snapshot of a
deleted tenant, which `undelete` needs.

Expected (docs/operations.md: "Check backups: run `pagefill verify --all`"; docs/undo.md: every commit within the
retention is a restore point): exit status 1. `--control` loses the snapshot of the latest state.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.cluster import import_database, start_cluster
from support.store import delete_object, list_keys

CASES = [
    Case(bug=504),
    Case(bug=504, flags="--deleted"),
]


def check_verification(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1)
    import_database(cluster, "app", "CREATE TABLE t(value)", "INSERT INTO t VALUES (randomblob(5000000))")
    [snapshot_key] = list_keys("pagefill", "/app/layers/")
    is_deleted = "--deleted" in sys.argv and not is_control
    if is_deleted:
        cluster.call_admin("DELETE", "tenants/app")
    elif not is_control:
        cluster.execute_sql("app", "UPDATE t SET value = 1")
        cluster.call_admin("POST", "tenants/app/snapshot")
    delete_object(snapshot_key)
    verification = cluster.run_cli("verify", "--all", *cluster.store_flags, check=False)
    if verification.returncode != 0:
        return "verify reported the lost object"
    if is_deleted:
        cluster.run_cli("undelete", "app", "--url", server.url, check=False)
    restore = cluster.run_cli(
        "restore", "app", cluster.directory / "app.db", "--txid", 1, *cluster.store_flags, check=False
    )
    assert restore.returncode != 0
    raise BugFound(f"verify succeeded ({verification.stdout}), and the restore of txid 1 failed: {restore.stderr}")


run_case(check_verification)
