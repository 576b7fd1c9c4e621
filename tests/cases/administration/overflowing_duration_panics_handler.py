"""A duration that overflows panics the handler of an admin request, whose connection closes without a response.

Expected (docs/http-api.md, Errors): status 400 with `INVALID_REQUEST`. `--control` sends another invalid duration.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request
from support.cluster import start_cluster

CASES = [Case(bug=490)]


def check_duration(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1)
    cluster.call_admin("PUT", "tenants/app")
    duration = "18446744073709551616s" if is_control else "18446744073709551615s 1000000000ns"
    url = f"{server.url}/admin/v1/tenants/app/restore"
    try:
        status, response = send_request("POST", url, {"timestamp": f"{duration} ago"})
    except RequestError as error:
        assert "panicked" in server.log_path.read_text(), error
        raise BugFound(f"expected INVALID_REQUEST, got no response and a panic: {error}") from error
    assert (status, response["code"]) == (400, "INVALID_REQUEST"), response
    return "the request got INVALID_REQUEST"


run_case(check_duration)
