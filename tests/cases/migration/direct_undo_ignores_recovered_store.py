"""After a recovery, the undo of `import --cutover` ignores `--store`, and succeeds while the tenant exists there.

The cluster moves to a complete copy, and the operator deletes the stale tenant in the original cluster.
Expected (docs/migration.md): the undo "refuses while ... the tenant exists". `--control` omits that deletion.
"""

from harness import STORE_URL, BugFound, Case, Cluster, run_case
from support.migration import open_database

CASES = [Case(bug=234)]


def run_recovery_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    (original,) = cluster.start_servers(1, "--wal-size", "8MiB")
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    cluster.run_cli("import", *cluster.store_flags, "acme", path, "--cutover")
    cluster.run_cli("copy", *cluster.store_flags, "--to", "s3://recovery")
    cluster.store_flags = ["--store", "s3://recovery", "--store-endpoint", STORE_URL]
    cluster.start_server("recovered", "--wal-size", "8MiB")
    if not is_control:
        cluster.call_admin("DELETE", "tenants/acme", via=original)
    original.stop_process()
    cluster.execute_sql("acme", "INSERT INTO orders VALUES (2)")
    undo = cluster.run_cli("cutover", "--undo", *cluster.store_flags, path, check=False)
    if undo.returncode == 0:
        open_database(path).execute("INSERT INTO orders VALUES (3)")
        rows = cluster.execute_sql("acme", "INSERT INTO orders VALUES (4)", "SELECT id FROM orders")
        raise BugFound(f"the undo exited with 0, and the source accepted row 3; the recovered tenant has {rows}")
    assert "has created tenant acme" in undo.stderr, undo.stderr
    return "the undo refused"


run_case(run_recovery_case)
