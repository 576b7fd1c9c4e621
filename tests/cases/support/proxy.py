"""Starts `pagefill proxy`."""

from typing import Any

from harness import BINARY, Cluster, Server, send_request, wait_until


def start_proxy(
    cluster: Cluster, url: str | None, *flags: Any, host: str = "127.0.0.1", port: int = 8000, **options: Any
) -> str:
    """Return the proxy's address. `url` defaults to all servers. `options` are those of `Cluster.start_process`."""
    address, url = f"{host}:{port}", url or ",".join(server.url for server in cluster.servers.values())
    command = [BINARY, "proxy", "--listen", address, "--url", url, "--worker-threads", 2, *flags]
    cluster.start_process(f"proxy-{port}", command, **options)
    wait_until(lambda: send_request("GET", f"http://{address}/health")[0] == 200, "the proxy")
    return address


def start_tenant_proxy(cluster: Cluster) -> str:
    """Return the URL of the tenant `app` behind a new proxy."""
    return f"http://{start_proxy(cluster, None)}/t/app/"


def start_proxy_server(cluster: Cluster, *flags: Any, seeds: list[Server] | None = None) -> Server:
    """Return the proxy as a `Server`, which the harness's clients accept."""
    proxy = Server("proxy", 200, "", cluster.directory, cluster.directory / "proxy-8080.log")
    start_proxy(cluster, ",".join(server.url for server in seeds or []), *flags, host=proxy.host, port=8080)
    proxy.process = cluster.processes[-1]
    return proxy
