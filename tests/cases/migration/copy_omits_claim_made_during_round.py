"""After a cutover during an interrupted round of `copy`, the undo succeeds while the recovered tenant exists.

The round reads `acme` after its activation, and is killed before it merges the cutover records again.
Expected (docs/migration.md): the undo "refuses while ... the tenant exists". `--control` lets the round finish.
"""

from harness import BINARY, STORE_URL, BugFound, Case, Cluster, run_case, send_request, wait_until
from support.migration import open_database, run_cutover, start_import, start_litestream
from support.processes import read_log

CASES = [Case(bug=231)]

RECOVERY_FLAGS = ["--store", "s3://recovery", "--store-endpoint", STORE_URL]
MAX_STALL_COUNT = 1000


def run_recovery_case(cluster: Cluster, is_control: bool) -> str:
    def is_copied(tenant: str) -> bool:
        return cluster.run_cli("verify", *RECOVERY_FLAGS, tenant, check=False).returncode == 0

    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    (server,) = cluster.start_servers(1, "--wal-size", "8MiB")
    path, replica_path = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    cluster.run_cli("import", *cluster.store_flags, "other", path)
    start_litestream(cluster, {path: {"path": str(replica_path)}})
    wait_until(lambda: any(replica_path.rglob("*.ltx")), "the first file of the replica")
    importer = start_import(cluster, "importer", "acme", replica_path, "--follow")
    wait_until(lambda: "Following" in read_log(cluster, "importer"), "the line Following")

    stall = {"kind": "stall", "client": "copier"}
    cluster.set_store_faults(stall | {"key_contains": "acme"})
    copier = cluster.start_process("copier", [BINARY, "copy", *cluster.store_flags, "--to", "s3://recovery"])
    # The round's first merge of the cutover records precedes the copy of any tenant.
    wait_until(lambda: is_copied("other"), "the copy of other")
    run_cutover(cluster, path)
    assert importer.wait(60) == 0, read_log(cluster, "importer")
    cluster.set_store_faults(stall | {"key_contains": "cutovers", "method": "LIST", "count": MAX_STALL_COUNT})
    wait_until(
        lambda: send_request("GET", f"{STORE_URL}/_faults")[1][0]["count"] < MAX_STALL_COUNT, "the stalled listing"
    )
    if not is_control:
        copier.kill()
        copier.wait(60)
    cluster.set_store_faults()
    assert (copier.wait(60) == 0) == is_control, read_log(cluster, "copier")
    verification = cluster.run_cli("verify", *RECOVERY_FLAGS, "acme", check=False)
    if verification.returncode != 0:
        assert not is_control and "does not exist" in verification.stderr, verification.stderr
        cluster.run_cli("copy", *cluster.store_flags, "--to", "s3://recovery")

    server.stop_process()
    cluster.store_flags = RECOVERY_FLAGS
    cluster.start_server("recovered", "--wal-size", "8MiB")
    cluster.execute_sql("acme", "INSERT INTO orders VALUES (2)")
    undo = cluster.run_cli("cutover", "--undo", *RECOVERY_FLAGS, path, check=False)
    if undo.returncode == 0:
        open_database(path).execute("INSERT INTO orders VALUES (3)")
        rows = cluster.execute_sql("acme", "INSERT INTO orders VALUES (4)", "SELECT id FROM orders")
        raise BugFound(f"the undo exited with 0, and the source accepted row 3; the recovered tenant has {rows}")
    assert "has created tenant acme" in undo.stderr, undo.stderr
    return "the undo refused"


run_case(run_recovery_case)
