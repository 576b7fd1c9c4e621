"""The store client follows a redirect to another origin, and sends it `x-amz-security-token`.

The endpoint answers each GET of an object with 307. The target is a second relay of this script, which records the
headers. `--control` does not redirect.
"""

import subprocess

from harness import BINARY, STORE_URL, BugFound, Case, Cluster, run_case
from support.cluster import import_database
from support.http_relay import HttpRelay, HttpRequest, HttpResponse

CASES = [Case(bug=357)]
SECURITY_TOKEN = "example-temporary-credential"


def check_headers(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    import_database(cluster, "app", "CREATE TABLE t(value)")
    store_address = STORE_URL.removeprefix("http://")
    endpoint, other_origin = HttpRelay(store_address), HttpRelay(store_address, 7001, "127.0.0.2")
    received_headers: list[dict[str, str]] = []

    def redirect_request(request: HttpRequest) -> HttpResponse:
        if is_control or request.method != "GET":
            return endpoint.forward_request(request)
        return 307, [("Location", other_origin.url + request.path)], b""

    def record_request(request: HttpRequest) -> HttpResponse:
        received_headers.append(request.headers)
        return other_origin.forward_request(request)

    endpoint.handle_request, other_origin.handle_request = redirect_request, record_request
    command = [BINARY, "verify", "app", "--store", "s3://pagefill", "--store-endpoint", endpoint.url]
    environment = cluster.build_environment("cli") | {"AWS_SESSION_TOKEN": SECURITY_TOKEN}
    status = subprocess.run(command, env=environment, capture_output=True, timeout=90, check=False).returncode
    names = {name for headers in received_headers for name, value in headers.items() if SECURITY_TOKEN in value}
    has_signature = any("authorization" in headers for headers in received_headers)
    summary = f"`verify` exited with {status}; the other origin got {len(received_headers)} requests"
    if names or has_signature:
        raise BugFound(
            f"expected no credential at the other origin, got {names}, signature: {has_signature}; {summary}"
        )
    return summary


run_case(check_headers)
