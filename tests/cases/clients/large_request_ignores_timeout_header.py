"""A large request outlasts its `Pagefill-Timeout-Ms` while its token is being confirmed.

The store is down, and two slow uploads fill the tenant's budget for unconfirmed tokens.
Expected: the request fails within 2 s of its timeout of 500 ms. `--control` has no slow uploads.
"""

import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.authentication import create_tenant, start_cluster
from support.http import send_pipeline, start_partial_request

CASES = [Case(bug=358)]


def check_timeout(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1, "--wal-size", "8MiB")
    token = create_tenant(cluster, "app")
    options = {"token": token, "headers": {"Pagefill-Timeout-Ms": "500"}}
    cluster.set_store_faults({"kind": "stall"})
    wait_until(lambda: send_pipeline(server, "app", "SELECT * FROM t", **options).status == 503, "the outage")
    uploads = [
        start_partial_request(server.host, "POST /t/app/v3/pipeline", token, 32 << 20, 31 << 20)
        for _ in range(0 if is_control else 2)
    ]
    started_at = time.monotonic()
    response = send_pipeline(server, "app", f"SELECT length('{'x' * 7_000_000}') FROM t", **options)
    seconds = time.monotonic() - started_at
    for upload in uploads:
        upload.close()
    if seconds > 2.5:
        raise BugFound(f"expected an error after 0.5 s, got {response.text} after {seconds:.1f} s")
    return f"{response.get_error_code()} after {seconds:.1f} s"


run_case(check_timeout)
