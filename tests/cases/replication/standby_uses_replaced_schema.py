"""A standby must not answer with the schema that it parsed before a restore in place or a re-creation.

The replacing schema has the same number of changes, and its tables have other root pages. The owner is then killed.
`--recreate` deletes and creates the tenant instead of restoring it. `--control` keeps the owner.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SERVER_FLAGS

CASES = [Case(), Case(flags="--recreate")]


def create_tables(cluster: Cluster, tenant: str, *names: str) -> None:
    for name in names:
        cluster.execute_sql(tenant, f"CREATE TABLE {name} AS SELECT '{name}' AS value")


def check_schema(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(3, *SERVER_FLAGS)
    tenants = [f"t{index}" for index in range(6)]
    for tenant in tenants:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        create_tables(cluster, tenant, "base")
        txid = cluster.call_admin("GET", f"tenants/{tenant}")["txid"]
        create_tables(cluster, tenant, "first", "second")
        cluster.wait_for_group(tenant)
        if "--recreate" in sys.argv:
            cluster.call_admin("DELETE", f"tenants/{tenant}")
            cluster.call_admin("PUT", f"tenants/{tenant}")
            create_tables(cluster, tenant, "base")
        else:
            cluster.call_admin("POST", f"tenants/{tenant}/restore", {"txid": txid})
        create_tables(cluster, tenant, "second", "first")
    owner, *_ = [cluster.wait_for_group(tenant)[0] for tenant in tenants]
    if not is_control:
        owner.stop_process(wipe_disk=True)
    for tenant in tenants:
        rows = cluster.execute_sql(tenant, "SELECT * FROM first, second", via=servers[servers.index(owner) - 1])
        if rows != [("first", "second")]:
            raise BugFound(f"expected each table of {tenant} to hold its name, got {rows}")
    return "each table has its own row"


run_case(check_schema)
