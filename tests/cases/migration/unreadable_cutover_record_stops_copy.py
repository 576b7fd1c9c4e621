"""One unreadable cutover record stops `copy` before it copies any tenant.

The store denies GETs of that record. `--unavailable` answers them with 503 instead. `--control` omits the fault.
Expected: the round fails, but it copies the commits of the unrelated tenant `other`.
"""

import sys
import time

from harness import STORE_URL, BugFound, Case, Cluster, run_case, wait_until
from support.migration import open_database, run_cutover, start_import, start_litestream
from support.processes import read_log

CASES = [Case(bug=231)]


def check_copy(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "0-1", "--no-fsync")
    cluster.start_servers(1, "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/other")
    cluster.execute_sql("other", "CREATE TABLE t (value)")
    path, replica_path = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    start_litestream(cluster, {path: {"path": str(replica_path)}})
    time.sleep(3)
    importer = start_import(cluster, "importer", "acme", replica_path, "--follow")
    wait_until(lambda: "Following" in read_log(cluster, "importer"), "the line Following")
    run_cutover(cluster, path)
    assert importer.wait(60) == 0, read_log(cluster, "importer")
    copy_arguments = ["copy", *cluster.store_flags, "--to", "s3://recovery"]
    cluster.run_cli(*copy_arguments)
    if not is_control:
        kind = "unavailable" if "--unavailable" in sys.argv else "access_denied"
        cluster.set_store_faults({"kind": kind, "method": "GET", "key_contains": "cutovers/"})
    results = []
    for value in range(2):
        cluster.execute_sql("other", f"INSERT INTO t VALUES ({value})")
        results.append(cluster.run_cli(*copy_arguments, check=False))
    cluster.set_store_faults()
    restored_path = cluster.directory / "restored.db"
    cluster.run_cli("restore", "other", restored_path, "--store", "s3://recovery", "--store-endpoint", STORE_URL)
    [(row_count,)] = open_database(restored_path).execute("SELECT count(*) FROM t").fetchall()
    summary = f"exit statuses {[result.returncode for result in results]}, stderr {results[-1].stderr[-250:]!r}"
    if row_count != 2:
        raise BugFound(f"expected 2 rows in the copy of `other`, got {row_count}; {summary}")
    assert all((result.returncode == 0) == is_control for result in results), summary
    return f"{row_count=}; {summary}"


run_case(check_copy)
