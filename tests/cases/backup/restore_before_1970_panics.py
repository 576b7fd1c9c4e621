"""A restore in place to a time before 1970, such as Go's zero time, panics. `--control` uses 1971."""

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request
from support.cluster import create_tenant, start_cluster

CASES = [Case(bug=542)]


def check_restore(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster, 4)
    owner, *_ = create_tenant(cluster, "app")
    timestamp = "1971-01-01T00:00:00Z" if is_control else "0001-01-01T00:00:00Z"
    outcomes = {}
    for server in servers:
        try:
            url = f"{server.url}/admin/v1/tenants/app/restore"
            outcomes[server.node_id] = send_request("POST", url, {"timestamp": timestamp})[1]["code"]
        except RequestError as error:
            outcomes[server.node_id] = str(error)
    if set(outcomes.values()) != {"INVALID_REQUEST"}:
        running_count = sum(server.is_running() for server in servers)
        raise BugFound(
            f"expected INVALID_REQUEST, got {outcomes}; the owner is {owner.node_id}; {running_count} of 4 servers run"
        )
    cluster.execute_sql("app", "INSERT INTO t VALUES (1, 'a')")
    return "each server answered INVALID_REQUEST"


run_case(check_restore)
