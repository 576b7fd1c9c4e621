"""`pagefill import` refuses a database whose schema uses a math function, even one that `pagefill restore` wrote.

Trigger: a table has a virtual generated column `ln(price)` that is NOT NULL or has a declared type, so that
`PRAGMA quick_check` computes it. Import runs that pragma on a connection without the servers' math functions.

Expected: the import succeeds, because servers have `ln()`. The control uses `abs()`.
"""

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=90)]


def check_round_trip(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    function = "abs" if is_control else "ln"
    cluster.execute_sql(
        "acme", f"CREATE TABLE items(price REAL, score REAL AS ({function}(price)))", "INSERT INTO items VALUES (2.5)"
    )
    path = cluster.directory / "acme.sqlite"
    cluster.run_cli("restore", "acme", path, *cluster.store_flags)
    result = cluster.run_cli("import", "copy", path, *cluster.store_flags, check=False)
    if result.returncode != 0:
        raise BugFound(
            f"expected exit status 0, got {result.returncode}: {result.stderr.strip().replace(str(path), path.name)}"
        )
    return f"the imported tenant has the rows {cluster.execute_sql('copy', 'SELECT * FROM items')}"


run_case(check_round_trip)
