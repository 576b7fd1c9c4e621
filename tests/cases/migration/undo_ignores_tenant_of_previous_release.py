"""`cutover --undo` succeeds while the tenant of the previous release's `import --cutover` exists.

Expected (M10): the undo refuses, so that only the tenant accepts writes. `--control` imports with this release.
"""

import os

from harness import BINARY, BugFound, Case, Cluster, run_case
from support.migration import open_database

CASES = [Case(bug=207)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    path = cluster.directory / "shop.db"
    source = open_database(path)
    source.execute("CREATE TABLE orders (id)")
    binary = BINARY if is_control else os.environ["PAGEFILL_2C31E40_BINARY"]
    command = [binary, "import", "shop", path, "--cutover", *cluster.store_flags]
    assert cluster.start_process("import", command).wait(60) == 0
    cluster.start_servers(1)

    undo = cluster.run_cli("cutover", "--undo", *cluster.store_flags, path, check=False)
    cluster.execute_sql("shop", "INSERT INTO orders VALUES (1)")
    if undo.returncode == 0:
        open_database(path).execute("INSERT INTO orders VALUES (2)")
        raise BugFound("the undo has succeeded, and both source and tenant accept writes")
    assert ("has created tenant shop" if is_control else "an earlier release") in undo.stderr, undo
    cluster.call_admin("DELETE", "tenants/shop")
    cluster.run_cli("cutover", "--undo", "--force", path)
    open_database(path).execute("INSERT INTO orders VALUES (2)")
    return "the undo refused while the tenant existed"


run_case(run_scenario)
