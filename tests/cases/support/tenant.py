"""Starts a cluster with the single tenant `app`."""

from typing import Any

from harness import Cluster, RequestError, Server
from support.cluster import SMALL_SERVER_FLAGS, create_tenant


def start_tenant(cluster: Cluster, *statements: str, server_count: int = 1, flags: tuple[Any, ...] = ()) -> str:
    """Start a store and servers, create the tenant `app`, run `statements`, and return its URLs."""
    cluster.start_store()
    servers = cluster.start_servers(server_count, *SMALL_SERVER_FLAGS, *flags)
    cluster.call_admin("PUT", "tenants/app")
    if statements:
        cluster.execute_sql("app", *statements)
    return ",".join(f"{server.url}/t/app/" for server in servers)


def list_seed_urls(cluster: Cluster, path: str = "/t/app/") -> str:
    return ",".join(server.url + path for server in cluster.servers.values())


def start_tenant_server(cluster: Cluster, *statements: str) -> Server:
    """As `start_tenant` with one server, which it returns."""
    start_tenant(cluster, *statements)
    return cluster.get_running_server()


def start_group(cluster: Cluster, *flags: Any, durability: str = "bucket") -> list[Server]:
    """Start three servers, create the tenant `app` with the table `t`, and return its owner, standby and witness."""
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    cluster.start_servers(3, *(flags or SMALL_SERVER_FLAGS))
    return create_tenant(cluster, "app", durability)


def try_statement(cluster: Cluster, sql: str, **options: Any) -> Any:
    """Return the rows of `sql` in the tenant `app`, or the error code."""
    try:
        return cluster.execute_sql("app", sql, **options)
    except RequestError as error:
        return error.code


def raise_cpu_quota(cluster: Cluster, server: Server) -> None:
    """Stop throttling the running statements of the tenant `app`."""
    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": 4}, via=server)
    # A new quota takes effect at the tenant's next request.
    try_statement(cluster, "SELECT 1", via=server)
