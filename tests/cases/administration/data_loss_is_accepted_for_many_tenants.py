"""After the loss of every disk, the metrics show the outage, and one command opens the unavailable tenants."""

from harness import BugFound, Case, Cluster, Resources, Server, run_case, send_request, wait_until
from support.cluster import create_tenant
from support.processes import kill_servers

CASES = [Case()]

RESOURCES = Resources(seconds=60)

REPLICATED_TENANTS = ["first", "second", "third"]


def read_gauge(server: Server, name: str) -> float:
    lines = send_request("GET", f"{server.url}/metrics")[1].splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"pagefill_{name} "))


def check_many_tenants(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(3)
    for tenant in REPLICATED_TENANTS:
        create_tenant(cluster, tenant, "replicated")
    create_tenant(cluster, "plain")
    kill_servers(servers)
    survivor = cluster.start_server("new")
    if read_gauge(survivor, "unavailable_tenants") != 0:
        raise BugFound("a server without tenants reports unavailable ones")
    command = ["accept-data-loss", "--all-unavailable", "--url", survivor.url]
    preview = cluster.run_cli(*command, check=False)
    if preview.returncode == 0 or "commits of first, second, third that" not in preview.stderr:
        raise BugFound(f"expected a request to confirm three tenants, got {preview.stderr!r}")
    wait_until(lambda: read_gauge(survivor, "unavailable_tenants") == 3, "the gauge of unavailable tenants")
    wait_until(lambda: read_gauge(survivor, "unreachable_peers") == 3, "the gauge of unreachable peers")
    cluster.run_cli(*command, "--yes")
    for tenant in [*REPLICATED_TENANTS, "plain"]:
        cluster.execute_sql(tenant, "INSERT INTO t(value) VALUES (1)", via=survivor)
    wait_until(lambda: read_gauge(survivor, "unavailable_tenants") == 0, "the end of the outage")
    wait_until(lambda: read_gauge(survivor, "degraded_groups") == 4, "the gauge of degraded groups")
    return "three tenants were opened"


run_case(check_many_tenants)
