"""`serve --log trace` writes the tokens of WebSocket clients to the log.

Trigger: the documented `--log` flag with the level `trace`, and a client that connects by WebSocket. The script
takes the token from the log and reads the tenant with it.

Expected (S22): "Logs, errors and `--help` contain no key or token". `--control` uses `--log debug`.
"""

import re

from harness import BugFound, Case, Cluster, run_case
from support.websocket import HranaSocket

CASES = [Case(bug=57)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    (server,) = cluster.start_servers(1, "--log", "debug" if is_control else "trace")
    cluster.call_admin("PUT", "tenants/acme")
    token = cluster.run_cli("token", "acme", *cluster.auth_flags).stdout.strip()
    cluster.execute_sql("acme", "CREATE TABLE secrets AS SELECT 'hidden' AS value", token=token)
    assert HranaSocket(server, "acme").exchange_message({"type": "hello", "jwt": token})["type"] == "hello_ok"
    if match := re.search(r"eyJ[\w-]+\.[\w-]+\.[\w-]+", server.log_path.read_text(errors="replace")):
        rows = cluster.execute_sql("acme", "SELECT value FROM secrets", token=match.group())
        raise BugFound(f"expected no token in the log; it has one, which reads {rows}")
    return "the log has no token"


run_case(run_scenario)
