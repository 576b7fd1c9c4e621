"""`import --all` exits with 0 although a tenant does not hold its source's data.

A rehearsal has imported the directory, and the source has changed since. With `--empty-tenant`, the tenant was created
empty beforehand instead. Expected: exit status 1, or the source's rows. `--control` has no earlier tenant.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.migration import open_database
from support.tenant import try_statement

CASES = [Case(bug=347), Case(bug=347, flags="--empty-tenant")]


def check_import(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    cluster.start_server("s1", *SMALL_SERVER_FLAGS)
    (source_directory := cluster.directory / "sources").mkdir()
    source = open_database(source_directory / "app.db")
    source.executescript("CREATE TABLE t (value); INSERT INTO t VALUES (1)")
    if not is_control and "--empty-tenant" in sys.argv:
        cluster.call_admin("PUT", "tenants/app")
    elif not is_control:
        cluster.run_cli("import", "--all", source_directory, *cluster.store_flags)
    source.execute("INSERT INTO t VALUES (2)")
    source.close()
    result = cluster.run_cli("import", "--all", source_directory, *cluster.store_flags, check=False)
    rows = try_statement(cluster, "SELECT value FROM t")
    if result.returncode == 0 and rows != [(1,), (2,)]:
        raise BugFound(f"expected a failure or both rows, got {rows} after exit status 0 and {result.stdout!r}")
    return f"exit status {result.returncode}, rows {rows}"


run_case(check_import)
