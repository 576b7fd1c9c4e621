"""After a recovery from an interrupted round of `copy`, `cutover --undo` succeeds while the tenant exists.

The migration ends before the round starts. `copy` is stopped after it has copied `acme`, while the reads of another
tenant are slow. Expected (docs/migration.md): the undo "refuses while ... the tenant exists".
`--control` lets the round finish.
"""

import time

from harness import BINARY, STORE_URL, BugFound, Case, Cluster, run_case, wait_until
from support.migration import open_database, run_cutover, start_import, start_litestream
from support.processes import read_log

CASES = [Case(bug=231)]

RECOVERY_FLAGS = ["--store", "s3://recovery", "--store-endpoint", STORE_URL]


def run_recovery_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    (server,) = cluster.start_servers(1, "--wal-size", "8MiB")
    copy_arguments = ["copy", *cluster.store_flags, "--to", "s3://recovery"]
    cluster.run_cli(*copy_arguments)
    path, replica_path = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    cluster.run_cli("import", *cluster.store_flags, "other", path)
    start_litestream(cluster, {path: {"path": str(replica_path)}})
    time.sleep(3)
    importer = start_import(cluster, "importer", "acme", replica_path, "--follow")
    wait_until(lambda: "Following" in read_log(cluster, "importer"), "the line Following")
    run_cutover(cluster, path)
    assert importer.wait(60) == 0, read_log(cluster, "importer")

    slow_reads = {"kind": "slow", "delay_ms": 700, "client": "copier", "method": "GET", "key_contains": "other"}
    cluster.set_store_faults(slow_reads)
    copier = cluster.start_process("copier", [BINARY, *copy_arguments])
    wait_until(
        lambda: cluster.run_cli("verify", *RECOVERY_FLAGS, "acme", check=False).returncode == 0, "the copy of acme"
    )
    if not is_control:
        copier.terminate()
    assert copier.wait(60) == (0 if is_control else 1), read_log(cluster, "copier")
    cluster.set_store_faults()
    server.stop_process()
    cluster.store_flags = RECOVERY_FLAGS
    cluster.start_server("recovered", "--wal-size", "8MiB")
    cluster.execute_sql("acme", "INSERT INTO orders VALUES (2)")
    undo = cluster.run_cli("cutover", "--undo", *RECOVERY_FLAGS, path, check=False)
    if undo.returncode == 0:
        source = open_database(path)
        source.execute("INSERT INTO orders VALUES (3)")
        tenant_rows = cluster.execute_sql("acme", "INSERT INTO orders VALUES (4)", "SELECT id FROM orders")
        source_rows = source.execute("SELECT id FROM orders").fetchall()
        raise BugFound(
            f"copy printed {read_log(cluster, 'copier').strip()!r}; the undo exited with 0 without --force, and both "
            f"accept writes: the source has {source_rows}, and the tenant {tenant_rows}"
        )
    assert "has created tenant acme" in undo.stderr, undo.stderr
    return "the undo refused"


run_case(run_recovery_case)
