"""`cutover --undo` succeeds while the tenant that the import created exists.

The store applies the import's activation and loses the reply. The import's next reads stall while the tenant is
written, deleted and undeleted. Expected (docs/migration.md): the undo "refuses while ... the tenant exists".
`--control` omits the deletion and the undeletion.
"""

import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.migration import open_database, start_import
from support.processes import read_log

CASES = [Case(bug=194)]


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    cluster.start_servers(1)
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    put_filter = {"client": "importer", "method": "PUT"}
    cluster.set_store_faults(put_filter | {"kind": "stall", "key_contains": "tenants/acme"})
    process = start_import(cluster, "importer", "acme", path, "--cutover")
    wait_until(
        lambda: source.execute("SELECT 1 FROM sqlite_schema WHERE name GLOB '_pagefill*'").fetchall(), "the fence"
    )
    time.sleep(0.3)
    lost_reply = put_filter | {"kind": "lose_reply", "key_contains": "acme/manifest"}
    cluster.set_store_faults(lost_reply, lost_reply | {"kind": "slow", "delay_ms": 600})
    wait_until(
        lambda: source.execute("SELECT 1 FROM sqlite_schema WHERE name GLOB '*ations'").fetchall(), "the activation"
    )
    time.sleep(0.2)
    cluster.set_store_faults(lost_reply, {"kind": "stall", "client": "importer", "method": "GET"})
    wait_until(lambda: cluster.execute_sql("acme", "SELECT id FROM orders"), "the tenant")
    cluster.execute_sql("acme", "INSERT INTO orders VALUES (2)")
    if not is_control:
        cluster.call_admin("DELETE", "tenants/acme")
        cluster.call_admin("POST", "tenants/acme/undelete")
    assert process.poll() is None, read_log(cluster, "importer")
    cluster.set_store_faults()
    summary = f"the import exited with {process.wait(60)} ({read_log(cluster, 'importer').strip()})"
    if cluster.run_cli("cutover", "--undo", *cluster.store_flags, path, check=False).returncode == 0:
        open_database(path).execute("INSERT INTO orders VALUES (3)")
        rows = cluster.execute_sql("acme", "INSERT INTO orders VALUES (4)", "SELECT id FROM orders")
        raise BugFound(
            f"{summary}; the undo succeeded, and source and tenant both accept writes; the tenant has {rows}"
        )
    return f"{summary}; the undo refused"


run_case(run_import_case)
