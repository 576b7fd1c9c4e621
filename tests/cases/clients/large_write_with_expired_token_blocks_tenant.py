"""One large write with an expired token makes the proxy fail every request to the tenant, also with valid tokens.

The server answers 401 and closes the socket before it has read the body. The client core sees only the failed
send, so the write is in doubt, and so is each attempt to settle it. The proxy's timeout is 2 s only to shorten
the case. `--control` writes a small value.
"""

import time

from harness import BINARY, BugFound, Case, Cluster, RequestError, Stream, run_case, send_request, wait_until
from support.clients import create_tenant, create_token, start_cluster
from support.cluster import SERVER_FLAGS

CASES = [Case(bug=389, expected_failure=".")]

PROXY_URL = "http://127.0.0.1:8000"
VALUE_BYTES = 12 << 20
MAX_WRITE_COUNT = 20
READ_COUNT = 20


def send_statement(token: str, sql: str, *texts: str) -> str:
    """Return `ok`, or the error."""
    statement = {"sql": sql, "args": [{"type": "text", "value": text} for text in texts]}
    try:
        requests = [{"type": "execute", "stmt": statement}, {"type": "close"}]
        return Stream(f"{PROXY_URL}/t/app", token).send_pipeline(requests)[0]["type"]
    except RequestError as error:
        return str(error)


def check_other_clients(cluster: Cluster, is_control: bool) -> str:
    urls = ",".join(server.url for server in start_cluster(cluster, *SERVER_FLAGS))
    valid_token = create_tenant(cluster, "app")
    expired_token = create_token(cluster, "app", "--expires-in", "1s")
    cluster.execute_sql("app", "CREATE TABLE t (value)", token=valid_token)
    cluster.start_process("proxy", [BINARY, "proxy", "--url", urls, "--timeout", "2s"])
    wait_until(lambda: send_request("GET", f"{PROXY_URL}/health"), "the proxy")
    wait_until(lambda: send_statement(expired_token, "SELECT 1").startswith("AUTH_"), "the token's expiry")

    value = "x" * (10 if is_control else VALUE_BYTES)
    for _ in range(MAX_WRITE_COUNT):
        outcome = send_statement(expired_token, "INSERT INTO t VALUES (?)", value)
        if not outcome.startswith("AUTH_"):
            errors = []
            for _ in range(READ_COUNT):
                errors += {send_statement(valid_token, "SELECT 1")} - {"ok"}
                time.sleep(0.5)
            raise BugFound(
                f"expected AUTH_JWT_EXPIRED for the write, got {outcome!r}; then {len(errors)} of {READ_COUNT} "
                f"reads with a valid token failed: {errors[-1:]}"
            )
    return "every write got AUTH_JWT_EXPIRED"


run_case(check_other_clients)
