"""`migrate` applies a file to a tenant that lacks an earlier one, and exits with status 0.

Trigger: the tenant is restored in place, or with `--recreate` deleted and forked from a template, while `migrate` is
busy with other tenants. `--control` does that before `migrate` starts.
"""

import sys
import time

from harness import BINARY, BugFound, Case, Cluster, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=328, expected_failure="."), Case(bug=328, flags="--recreate", expected_failure=".")]

SLOW_QUERY = (
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT (SELECT n FROM work)) SELECT max(i) FROM n"
)
FILES = {
    "001_create.sql": "CREATE TABLE price (amount); INSERT INTO price VALUES (7); CREATE TABLE work (n);"
    "INSERT INTO work VALUES (1);",
    "002_use_cents.sql": "UPDATE price SET amount = amount * 100;",
    "003_add_fee.sql": f"UPDATE price SET amount = amount + 50; {SLOW_QUERY};",
}


def check_order(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    url = cluster.start_servers(1, *SMALL_SERVER_FLAGS)[0].url
    input_directory = cluster.directory / "migrations"
    input_directory.mkdir()
    arguments = ["migrate", input_directory, "--url", url, "--tenant", "acme,beta"]

    def add_file(file_name: str) -> None:
        (input_directory / file_name).write_text(FILES[file_name])

    def undo_second_file() -> None:
        if "--recreate" in sys.argv:
            cluster.call_admin("DELETE", "tenants/beta")
            cluster.call_admin("PUT", "tenants/beta", {"seed": {"tenant": "template"}})
        else:
            cluster.call_admin("POST", "tenants/beta/restore", {"txid": first_txid})

    for tenant in ("acme", "beta"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    add_file("001_create.sql")
    cluster.run_cli(*arguments)
    first_txid = cluster.call_admin("PUT", "tenants/template", {"seed": {"tenant": "beta"}})["txid"]
    add_file("002_use_cents.sql")
    cluster.run_cli(*arguments)
    add_file("003_add_fee.sql")
    # The third file takes several seconds on the canary `acme`, which stands for the other tenants of a long run.
    cluster.execute_sql("acme", "UPDATE work SET n = 60000000")
    if is_control:
        undo_second_file()
    process = cluster.start_process("migrate", [BINARY, *arguments])
    if not is_control:
        wait_until(lambda: cluster.call_admin("GET", "tenants/acme").get("schema_change"), "the canary's migration")
        start_time = time.monotonic()
        undo_second_file()
        assert cluster.call_admin("GET", "tenants/acme").get("schema_change"), (
            f"the canary finished within {time.monotonic() - start_time:.1f} s"
        )
    exit_status = process.wait(120)
    versions = [row[0] for row in cluster.execute_sql("beta", "SELECT version FROM _pagefill_migrations ORDER BY 1")]
    cluster.run_cli(*arguments)
    amount = cluster.execute_sql("beta", "SELECT amount FROM price")[0][0]
    if amount != 750 or (exit_status == 0 and versions != [1, 2, 3]):
        raise BugFound(
            f"expected files 1, 2, 3 in order and amount 750; migrate exited with {exit_status} and applied files "
            f"{versions}, and the next run left amount {amount}"
        )
    return f"amount is {amount}"


run_case(check_order)
