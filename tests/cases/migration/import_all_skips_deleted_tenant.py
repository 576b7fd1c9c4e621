"""`import --all` prints "Skipped acme, which already exists" and exits with 0 for a tenant whose deletion returned 204.

Trigger: the owner is killed between the deletion's seal and its tombstone, and the deletion returns 204 through
another server. The operator then imports the tenant again with `import --all`.

Expected (M25, U13): only tenants that exist are skipped, and a deleted tenant's name is free at once.
`--control` kills the owner after the deletion has returned.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.backup import SOURCE_BUCKET
from support.migration import open_database
from support.sql import try_sql
from support.store import list_keys

CASES = [Case(bug=46)]


def check_import(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE trial(id)")
    owner, standby, _ = cluster.wait_for_group("acme")
    source_directory = cluster.directory / "sources"
    source_directory.mkdir()
    open_database(source_directory / "acme.db").execute("CREATE TABLE orders AS SELECT 1 AS total").connection.close()

    # The delay leaves time to kill the owner between its seal and its tombstone.
    cluster.set_store_faults(
        {"kind": "slow", "client": owner.node_id, "method": "GET", "key_contains": "/boot", "delay_ms": 1000}
    )
    log_keys = list_keys(SOURCE_BUCKET, "/acme/log/")
    deletion = ThreadPoolExecutor().submit(cluster.call_admin, "DELETE", "tenants/acme", None, standby)
    wait_until(lambda: list_keys(SOURCE_BUCKET, "/acme/log/") != log_keys, "the seal of the deletion")
    if is_control:
        deletion.result()
    owner.stop_process()
    deletion.result()

    result = cluster.run_cli("import", "--all", source_directory, *cluster.store_flags, check=False)
    rows = try_sql(cluster, "acme", "SELECT * FROM orders")
    if result.returncode == 0 and rows != [(1,)]:
        raise BugFound(f"expected the tenant or exit status 1; got status 0, {result.stderr.strip()!r}, and {rows}")
    return f"exit status {result.returncode}, and the tenant returns {rows}"


run_case(check_import)
