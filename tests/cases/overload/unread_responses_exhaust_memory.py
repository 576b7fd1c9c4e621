"""Responses that clients read slowly count toward no limit, so they exhaust a server's memory.

Trigger: 300 connections, one after another, each request one result of 24 MB and do not read it yet.
Only one request is in progress at any time. The script kills a server at 6,000 MiB, as the OOM killer would.

Expected: 2 MB for each connection (docs/operations.md, Sizing), or OVERLOADED.
Control: each client reads its response.
"""

import http.client
import json

from harness import BugFound, Case, Cluster, Resources, run_case
from support.processes import MemoryLimiter

CASES = [Case(bug=64)]

RESOURCES = Resources(seconds=100, memory_gib=2)

CONNECTION_COUNT = 300
SQL = "SELECT printf('%.*c', 12000000, 'a') FROM (VALUES (1), (2))"


def request_results(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    (server,) = cluster.start_servers(1, "--worker-threads", 2)
    limiter = MemoryLimiter(cluster)
    cluster.call_admin("PUT", "tenants/acme")
    body, responses = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": SQL}}, {"type": "close"}]}), []
    for index in range(CONNECTION_COUNT):
        try:
            connection = http.client.HTTPConnection(server.host, 8080, timeout=60)
            connection.request("POST", "/t/acme/v3/pipeline", body)
            responses.append((connection, connection.getresponse()))
            if is_control:
                responses[-1][1].read()
        except (OSError, http.client.HTTPException):
            if not limiter.killed:
                raise
            raise BugFound(
                f"expected bounded memory; {index} unread responses took the server past 6,000 MiB"
            ) from None
    return f"peak MiB {limiter.peak_mib}"


run_case(request_results)
