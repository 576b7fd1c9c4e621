"""An empty tenant cannot load the dump of a tenant with a row that violates a `CHECK` constraint.

Trigger: the row was written under `PRAGMA ignore_check_constraints`, which tenants support. `import` accepts such rows.

Expected (docs/sql.md, Dumps): "An empty tenant can load it as one script". `--control` writes a valid row.
"""

import subprocess

from harness import BINARY, BugFound, Case, Cluster, run_case
from support.cluster import start_cluster

CASES = [Case(bug=487, expected_failure="SQLITE_CONSTRAINT")]


def check_load(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1)
    for tenant in ("app", "copy"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    amount = 1 if is_control else -1
    cluster.execute_sql(
        "app",
        "CREATE TABLE t(amount CHECK (amount > 0))",
        "PRAGMA ignore_check_constraints = ON",
        f"INSERT INTO t VALUES ({amount})",
    )
    dump = cluster.run_cli("shell", "app", ".dump", "--url", server.url).stdout
    command, environment = [BINARY, "shell", "copy", "--url", server.url], cluster.build_environment("cli")
    load = subprocess.run(command, input=dump, env=environment, capture_output=True, text=True, check=False)
    if load.returncode != 0:
        raise BugFound(f"expected the dump to load, got {load.stderr}")
    assert cluster.execute_sql("copy", "SELECT amount FROM t") == [(amount,)]
    return "the copy has the row"


run_case(check_load)
