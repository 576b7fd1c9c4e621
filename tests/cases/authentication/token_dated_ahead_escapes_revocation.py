"""A token that was issued, and used, before `revoke` stays valid forever if its issuer's clock was 1.9 s ahead.

That is within the 2 s that docs/guarantees.md assumes. With `--delete` the tenant is deleted instead, and the token
opens the next tenant of the name. With `--far-ahead` the clock is 8 s ahead, and the revocation comes 3 s after the
issue. `--control` issues the token with a correct clock.
"""

import subprocess
import sys
import time

from harness import BINARY, BugFound, Case, Cluster, run_case
from support.clients import create_token
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.processes import build_faketime_environment
from support.tenant import try_statement

CASES = [
    Case(bug=351),
    Case(bug=351, flags="--delete"),
    Case(
        bug=351,
        flags="--delete --far-ahead",
        expected_failure="the token got AUTH_JWT_INVALID before the revocation, and .*later secret",
    ),
]


def check_token(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    create_tenant(cluster, "app", token=create_token(cluster, "app"))
    offset_seconds = 0 if is_control else 8 if "--far-ahead" in sys.argv else 1.9
    environment = cluster.build_environment("cli") | build_faketime_environment(offset_seconds)
    token = subprocess.check_output([BINARY, "token", "app", *cluster.auth_flags], env=environment, text=True).strip()
    first_result = try_statement(cluster, "SELECT count(*) FROM t", token=token)
    time.sleep(3 if "--far-ahead" in sys.argv else 0)
    if "--delete" in sys.argv:
        cluster.call_admin("DELETE", "tenants/app")
        create_tenant(cluster, "app", token=create_token(cluster, "app"))
    else:
        cluster.call_admin("POST", "tenants/app/revoke", {})
    cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('later secret')", token=create_token(cluster, "app"))
    time.sleep(6)
    result = try_statement(cluster, "SELECT value FROM t", token=token)
    summary = f"the token got {first_result} before the revocation, and {result} 6 s after it"
    if result != "AUTH_JWT_INVALID":
        raise BugFound(f"expected AUTH_JWT_INVALID: {summary}")
    return summary


run_case(check_token)
