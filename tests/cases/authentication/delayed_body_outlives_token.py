"""A request whose body arrives late runs with an expired token, and with an admin token of a retired key.

Trigger: a client sends the headers of a request while its token is valid, and the body 60 s after the token has
expired and the key rotation has finished. The token is checked only when the headers arrive, and reading the body
has no timeout, so the client chooses the SQL or the restore point afterwards.

Expected (S4, S11): after the last rotation step old tokens are refused, admin tokens included, and so is an
expired token. `--control` sends the headers together with the body.
"""

import json
import socket
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.sql import try_sql

CASES = [Case(bug=54)]

RESOURCES = Resources(seconds=70)

DELAY_SECONDS = 60
BODY_BYTES = 200


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    key_path = cluster.enable_authentication()
    (server,) = cluster.start_servers(1)

    def issue_token(*arguments: str) -> str:
        return cluster.run_cli("token", *arguments, *cluster.auth_flags).stdout.strip()

    for tenant in ("acme", "beta"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE orders AS SELECT 1 AS total", token=issue_token(tenant))
    requests = {
        "/t/acme/v1/execute": (issue_token("acme", "--expires-in", "5s"), {"stmt": {"sql": "DROP TABLE orders"}}),
        "/admin/v1/tenants/beta/restore": (cluster.admin_token, {"txid": 1}),
    }

    def send_headers(path: str) -> socket.socket:
        connection = socket.create_connection((server.host, 8080), timeout=30)
        connection.sendall(
            f"POST {path} HTTP/1.1\r\nHost: {server.host}\r\nAuthorization: Bearer {requests[path][0]}\r\n"
            "User-Agent: python-socket\r\n"
            f"Content-Type: application/json\r\nContent-Length: {BODY_BYTES}\r\n\r\n".encode()
        )
        return connection

    connections = {} if is_control else {path: send_headers(path) for path in requests}
    for step in ("add", "retire"):
        cluster.run_cli("key", step, key_path)
        cluster.run_cli("key", "reload", "--url", server.url, *cluster.auth_flags)
    time.sleep(DELAY_SECONDS)
    statuses = {}
    for path, (_, body) in requests.items():
        connection = connections.get(path) or send_headers(path)
        try:
            connection.sendall(json.dumps(body).ljust(BODY_BYTES).encode())
            statuses[path] = connection.makefile().readline().strip()
        except OSError as error:
            statuses[path] = repr(error)
    rows = {
        tenant: str(try_sql(cluster, tenant, "SELECT * FROM orders", token=issue_token(tenant)))
        for tenant in ("acme", "beta")
    }
    if set(rows.values()) != {"[(1,)]"}:
        raise BugFound(
            f"expected 401 and unchanged tenants {DELAY_SECONDS} s after the rotation; got {statuses}, and then {rows}"
        )
    return f"both tenants are unchanged: {statuses}"


run_case(run_scenario)
