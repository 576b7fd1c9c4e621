"""An upload that is refused before its body is read ends in a broken pipe, and not in the error.

Trigger: the client sends its whole body before it reads the response, and the body exceeds the sockets' buffers.

Expected (docs/http-api.md, Errors): the status of the refusal. `--control` sends a small body.
"""

from harness import BugFound, Case, Cluster, run_case
from support.http import send_http

CASES = [Case(bug=514)]


def check_refusals(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1", "--worker-threads", 2, "--max-temporary-size", "64MiB")
    cluster.call_admin("PUT", "tenants/app")
    content = bytes(100 if is_control else 32 << 20)
    for path, token, expected in [
        ("app/database", cluster.admin_token, 409),
        ("new/database", "invalid", 401),
        ("new/database?unknown=1", cluster.admin_token, 400),
        ("new/database", cluster.admin_token, 400 if is_control else 413),
    ]:
        response = send_http("PUT", f"{server.url}/admin/v1/tenants/{path}", content, token)
        if response.status != expected:
            raise BugFound(f"expected status {expected} for {path}, got {response.status}: {response.text}")
    return "each upload got the status of its refusal"


run_case(check_refusals)
