"""`cutover --undo` succeeds while the tenant of `import --cutover` exists, so source and tenant both accept writes.

Expected: the undo refuses until the tenant is deleted, and again after its undeletion.

The import follows `pagefill cutover`, as the manual advises for a follower that does not end. `--control` deletes the
tenant before the first undo.
"""

from harness import BugFound, Case, Cluster, run_case
from support.migration import open_database, run_cutover

CASES = [Case(bug=194)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    path = cluster.directory / "shop.db"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); CREATE TABLE _litestream_seq (id)")
    run_cutover(cluster, path)
    cluster.run_cli("import", "shop", path, "--cutover", *cluster.store_flags)

    def expect_refusal() -> None:
        undo = cluster.run_cli("cutover", "--undo", *cluster.store_flags, path, check=False)
        cluster.execute_sql("shop", "INSERT INTO orders VALUES (1)")
        if undo.returncode == 0:
            raise BugFound("the undo has succeeded, and the tenant accepts writes too")
        assert "has created tenant shop" in undo.stderr, undo

    if not is_control:
        expect_refusal()
        cluster.call_admin("DELETE", "tenants/shop")
        cluster.call_admin("POST", "tenants/shop/undelete")
        expect_refusal()
    cluster.call_admin("DELETE", "tenants/shop")
    cluster.run_cli("cutover", "--undo", *cluster.store_flags, path)
    open_database(path).execute("INSERT INTO orders VALUES (2)")
    return "the undo has succeeded after the tenant's deletion"


run_case(run_scenario)
