"""Creates tenants, and waits for their replica groups."""

import sqlite3
from typing import Any

from harness import BINARY, Cluster, Server, wait_until

SMALL_SERVER_FLAGS = ("--worker-threads", 2, "--wal-size", "8MiB")
SERVER_FLAGS = ("--worker-threads", 2)


def wait_for_members(cluster: Cluster, servers: list[Server]) -> None:
    for server in servers:
        wait_until(
            lambda: (
                sum(node["state"] == "up" for node in cluster.call_admin("GET", "nodes", via=server)) >= len(servers)
            ),
            "the membership",
        )


def create_replicated_tenant(cluster: Cluster, tenant: str, *statements: str) -> list[Server]:
    """Create `tenant` at the level `replicated`, and return its owner, standby and witness."""
    cluster.call_admin("PUT", f"tenants/{tenant}")
    cluster.execute_sql(tenant, *statements)
    cluster.wait_for_group(tenant)
    cluster.call_admin("PATCH", f"tenants/{tenant}", {"durability": "replicated"})
    wait_until(lambda: cluster.call_admin("GET", f"tenants/{tenant}")["is_replicating"], "replication")
    return cluster.wait_for_group(tenant)


def create_tenant(cluster: Cluster, tenant: str, durability: str = "bucket", token: str | None = None) -> list[Server]:
    """Create `tenant` with the table `t`, and return its owner, standby and witness."""
    cluster.call_admin("PUT", f"tenants/{tenant}")
    cluster.execute_sql(tenant, "CREATE TABLE t(id INTEGER PRIMARY KEY, value)", token=token)
    cluster.wait_for_group(tenant)
    if durability == "replicated":
        cluster.call_admin("PATCH", f"tenants/{tenant}", {"durability": durability})
        wait_until(lambda: cluster.call_admin("GET", f"tenants/{tenant}")["is_replicating"], "replication")
    return cluster.wait_for_group(tenant)


def import_database(cluster: Cluster, tenant: str, *statements: str) -> None:
    """Create a SQLite file by running `statements`, and import it as `tenant`."""
    path = cluster.directory / f"{tenant}.source.sqlite"
    connection = sqlite3.connect(path, isolation_level=None)
    for statement in statements:
        connection.execute(statement)
    connection.close()
    cluster.run_cli("import", tenant, path, *cluster.store_flags)
    path.unlink()


def start_cluster(
    cluster: Cluster, server_count: int, *flags: Any, binaries: dict[int, str] | None = None
) -> list[Server]:
    """Start the store and the servers. `binaries` replaces the program of the servers with those indexes."""
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    servers = [
        cluster.start_server(
            f"s{index}",
            "--worker-threads",
            2,
            "--wal-size",
            "32MiB",
            *flags,
            binary=(binaries or {}).get(index, BINARY),
        )
        for index in range(1, server_count + 1)
    ]
    wait_for_members(cluster, servers)
    return servers
